# 2610. A log was trimmed over a damaged checkpoint

**How it showed.** A value was damaged in all three stores of a running region, and nothing read it. The Raft logs, which had it whole, turned over, and it was lost.

**Cause.** [Bug 18](18-the-log-was-reused-before-the-store-was-checked.md) keeps the log after a start and after damage has been met. Otherwise a checkpoint replaced a part of the log without ever having been read.

**Fix.** Before any of the log is retired, the job that saves the checkpoints reads back every segment that the store has written since the last time (`ReadBack` in `segments/scrub.go`). One that fails holds the log, as any damage does.

| Way | Why not, or why |
|---|---|
| Have the background scrub check new segments, and hold the files meanwhile | It reads 32 MiB a second at most, so a busy node would never reuse a file of its log |
| At each trim, read all that was written since the oldest entry | The log keeps six files and retires two, so all is read about four times. That only moves the moment after which damage is unseen |
| **Read each segment once, at the first trim after it was written** | One more read and checksum of what was just written |

Only the last was built.

**Cost.** Each byte that the store writes is read once more, except for mirrors and for segments that are deleted first.
With six nodes and a generator on four cores, at 6,000 writes and 3,000 reads a second, a minute's profile of one node had 0.10 s of 33.5 s in `ReadBack`, beside 1.37 s in saving. The files were all in the kernel's cache.

**What no design avoids.** Damage that reaches every copy after its last check is found only by the next. The read goes through the kernel's cache, as the scrub's does, so it does not see a bad sector beneath a page that is still cached.

**Test.** `TestACheckpointIsReadBackBeforeItsLogIsReused`.

**Found by** a model, by reading.
