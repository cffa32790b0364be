# 1090. A latecomer that came to lead listed a loss

**How it showed.** Between two sites, two processes of a directory stopped. One was back after 3.5 s, and the other 2 s later. If the second won the election, the region raised its epochs as after a possible loss.
The story of [bug 124](124-processes-that-return-apart-count-as-a-loss.md) failed so in 88 runs of 600, but not with the one seed that it had.

**Cause.** The first process is to tell the latecomer when a majority met. It looked for the voters in its applied state, and a replica applies nothing until it has compared logs.
So it knew of no voters, and told nothing, unless a checkpoint already had them.

**Fix.** It takes the last committed membership of its log (`committedVoters` in `replica/uptime_mark.go`).

**Cost.** None.

**Test.** `TestALatecomerThatIsStillAwaitedAddsNoDowntime`, now with 12 seeds for each order. It passed 1,200 runs.

**Found by** running the project's story with many seeds, after a review of the tests, made by a model.
