# 241. A late process made a restart need an operator

**How it showed,** in two ways.

1. All processes were stopped and started again, between two sites or before the witness, as in an upgrade. One came over 3 s after its neighbours. Its region listed a possible loss, and waited for `homeport recover`.
2. With a witness, a region's processes restarted while one machine rebooted. Sometimes that listed a possible loss.

**The cause.** A directory begins a history if it goes on beside a voter that proves nothing, unless a witness answers. Every shard that has restarted then begins one too.

1. It went on without the voter as soon as the other region answered, since that used to be enough for a confirmation. Under rules 1 and 2 it is not.
2. Its replicas heard each other before the witness's first answer could arrive.

**The fix.** It waits for the voter unless a witness answers, or the other region says that it could wait out a predecessor (`Isolated` in `lease/service.go`).
And it gives the witness a second, or 30 s if it would otherwise need an operator (`awaitsWitness` in `replica/absent.go`).

**What it cost.** If that voter never returns, the wait is `voters_missing`.
With no witness, a reboot of one machine during a restart of the others still needs the command.

**The tests** are in `test/stories/olddisks/latecomer_test.go`.

**Found by** an independent review, with 800 random stories of faults that should need nobody.
