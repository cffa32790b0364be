# 169. An ordered takeover did not happen

**The last fix.** [A lease is given to a history](../decisions/a-lease-is-given-to-a-history.md). The witness no longer records disks, so no ID from a calendar is compared there. Both tests pass, and now hold up the directory's asks. The rest of this page is what came before.

**How it showed.** In seed 53000341 of `24f85233`, East died and West's processes restarted, on current disks. West then waited for an operator instead of taking over. Nothing was lost.

**Cause.** A West node had earlier run on a disk that was since lost, and whose ID came from a calendar that was ahead. Its word to the witness was held up until the node was running on another disk, under a lower ID.
A process heeds only the witness's first answer, so the false record stayed. The node's next start took it for a later disk ([bug 3](03-a-former-folder-passed-for-current.md)), and a region that suspects a loss does not take over alone.

**Fix.** A claim names the witness's last answer, and replaces the record only if that is still the record (`JudgeClaim` in `replica/witnessed.go`). A process that has ended cannot have seen the record of one that came after it.

**Test.** `TestALateWordOfALostDiskDoesNotStopATakeover`, in `test/stories`.

**Cost.** The witness records a new disk one round trip later, and only if the node can hear it.

**What that left open.** A held-up claim is still taken if it arrives before the running process's own, or first after a restart of the witness.
The witness cannot tell that from a true successor's, so the node may list a needless possible loss at its next start, and its region then waits for an operator to take over.
`TestALateWordOfALostDiskToARestartedWitnessDoesNotStopATakeover` was expected to fail.

**What was rejected.** A running node could raise its ID above any that the witness names. To do so silently could hide a true successor, and to list a loss would let a second founding stop the first.

**Found by** the simulator's random runs.
