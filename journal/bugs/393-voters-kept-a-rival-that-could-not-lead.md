# 393. Voters kept a rival that could not lead

**How it showed.** After a former machine had returned, one shard had no leader for ever, though all three of its nodes ran. No word ended that.

**Cause.** The machine had another history, and a log that Raft preferred. The other two elected it before they had its report. It then ignored their answers, and they its entries.
They gave such a leader up only if it said that it was serving ([bug 233](233-a-leader-that-copies-had-elected-stayed-in-office.md)), and this one never committed anything.

**Fix.** A voter gives up a leader whose report shows a rival, whether or not that serves (`receiveReport` in `replica/report.go`).

**Test.** `TestARivalThatIsElectedUnawaresIsGivenUp`.

**Cost.** None.

**Found by** the simulator, altered to have four to seven nodes a region, and drains in every run.
