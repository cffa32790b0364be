# 74. A reader whose mark is past the end of a log is not told of a loss

Still open.

**How it showed.** In [the check of the promises](../../docs/promise-verdicts.md), West came back on old disks while readers followed its logs by `mark`. At rest, six readers had offsets past the ends of their logs, and got empty pages where they should have got `lost`.
So they kept entries that no longer exist. A check of `cd3f5b49` had seen the like once, and had not explained it.

**Cause.** `ShardState.Fate` calls a position `NotYet` if it lies past the log's end, in an incarnation that the replica has never heard of, and in no earlier term. That is right for a replica that is behind. It is wrong when the incarnation was lost
with its disks. The reader is told only once the log has grown past its offset. A read of a record with such a token asks the origin's leader (`router/inquiry.go`), and a read of a log does not.

**Fix.** None has been tried. A mark should be asked after as a token is.

**Test.** `TestAReaderWhoseMarkIsPastTheEndIsToldThatItsEntriesWereLost`, in `internal/core`, is expected to fail.
