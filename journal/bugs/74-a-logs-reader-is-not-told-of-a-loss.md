# 74. A reader whose mark is past the end of a log is not told of a loss

**How it showed.** In [the check of the promises](../../test/promises/verdicts.md), West came back on old disks while readers followed its logs by `mark`. At rest, six readers had offsets past the ends of their logs, and got empty pages where they should have got `lost`.
So they kept entries that no longer exist. A check of `cd3f5b49` had seen the like once, and had not explained it.

**Cause.** `ShardState.Fate` calls a position `NotYet` if it lies past the log's end, in an incarnation that the replica has never heard of, and in no earlier term. That is right for a replica that is behind. It is wrong when the incarnation was lost
with its disks. The reader was told only once the log had grown past its offset. A read of a record with such a token asked the origin's leader, and a read of a log did not.

**Fix.** A mark is asked after as a token is (`router/inquiry.go`), at any node of either region. An empty page says that all is well, so it is held back until the leader has answered, even if the reader asked for no wait.
A reader that is waiting for entries is also woken when its mark's fate is settled. HTTP, gRPC, the gateway and the Go client all read logs through this one path.

During a cut nobody can tell, since the other region may still have the entry. The reader then gets an empty page whose `end` is below its offset, and is told once the link is back.

**Tests.** `test/stories/olddisks/lost_mark_test.go`, and `test/gateway/lost_mark_test.go` for each way in, on real processes.

**Cost.** A read with a mark of an unknown incarnation takes a quorum read longer, and in the other region also a round trip. Such reads of logs now cross the link.

**Found by** an independent reader's check of the promises, on real processes.
