# 211. A creation of no tenant crashed a node

**How it showed.** `make fuzz` gave an inbox an entry that was a creation and named no tenant. The replica panicked, as it would have at every restart. No node is known to make such an entry.

**Cause.** The code that looks for a creation's deferred settings took its first tenant without checking that it had one.

**Fix.** Such an entry does not fit, so the shard halts with an alarm, as it does for any other misfit (`misfit` in `shard/inbox.go`).

**Test.** The inputs are kept for `FuzzEntry` in `internal/core/shard/testdata`.

**Cost.** None.

**Found by** the project's own fuzzer.
