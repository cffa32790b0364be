# 107. A second founding acknowledges a rotation that the first never hears of

Still open.

**How it showed.** In [the check of the promises](../../docs/promise-verdicts.md), East had moved to new machines, which were cut off from all but the witness. Its founders started on empty disks, and West came back on disks from before the move.
A secret was rotated at the founders. The answer was 200 and not `provisional`, and East's new machines went on honouring the old secret until all met.

**Cause.** The second founding gets no lease, but its directory still takes changes of credentials, and West still exchanges them with it. So it finds that all the nodes it knows have the change, and that the other region agrees.

**Fix.** None has been tried. A founding that the other region has not accepted should refuse a change of credentials, or at least call it provisional. The bootstrap token must go on working there.

**Test.** `TestASecondFoundingAcknowledgesNoRotationThatTheFirstIgnores`, in `internal/core`, is expected to fail.
