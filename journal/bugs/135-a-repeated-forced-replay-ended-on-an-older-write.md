# 135. A repeated forced replay ended on an older write

**How it showed.** An order was stranded as `placed` and then as `shipped`. `homeport stranded replay --all --force` was refused the first for a quota, and made the second. Repeated without the quota, it put `placed` over `shipped`, and exited 0.
A takeover during a run did the same, by stranding its first replays.

**Cause.** The conflict `earlier` keeps a record's items in order, and force overrides it. The command relied on going through them in order, which holds only if none is left behind.

**Fix.** A replay can be `in_order`. The shard then refuses it, even by force, if one of its records holds a later item that was made again (`overtaken` in `shard/resolve.go`). A stranded replay has its original's place.
The command asks for that unless it is given one id alone. The record ends on the later write, and the item stays open for the operator.

**Test.** `in_order_test.go` in `internal/core/shard`, and `test/commands/testdata/replay-overtaken.txtar`.

**Cost.** A request has one more field. An item that was overtaken must be discarded, or forced alone. If a client has written the record since the later replay, force overwrites that, as it always does.

**Found by** an independent tester of the operator's tools, on real processes.
