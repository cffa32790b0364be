# 98. A replaced process could be left running

**How it showed.** A machine hung, and its node was started on another. When the first woke, its process did not always end, as [bug 5](05-a-replaced-machine-was-a-second-voter.md) has it do. It ran on unheard, and its log did not say that it had been replaced.
It was no second voter, since that rests on what its peers have recorded.

**The cause.** A process ends only when a peer refuses it and says that it hears another under that name. But any heartbeat names the latest disk of its receiver. If one that was meant for the successor came first, the process took itself for an old disk,
took a new ID, and was from then on a newcomer that waits for its namesake to fall silent. No peer refused it again.

**The fix.** A process that a peer has admitted before does not act on that peer's plain heartbeat. It sends its own, and waits for the refusal (`admits`, in `replica/disk_id.go`).

**The test.** `TestAMachineThatWasReplacedIsNoSecondVoter/it_wakes`, in `test/stories`. It fails without the fix, but does not itself force the order of the two messages.

**What it cost.** A running process learns of a later disk one round trip later, and does not hear that peer meanwhile.

**Found by** a developer or a second reader, during the work on other bugs. Which was not recorded.
