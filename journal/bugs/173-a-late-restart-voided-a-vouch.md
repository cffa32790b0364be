# 173. A Restart that came late voided a vouch

**How it showed.** Two of East's machines rebooted in a cut, and East was vouched for. When another node later came to lead the directory, East was fenced again, and needed a second word. That was seen in 2 of 26 clusters.

**Cause.** A replica that suspects a loss tells the voters, and whichever leads commits a Restart for it. One that was erased just then had told only a follower, which passed nothing on.
The follower committed the Restart when it next led, however much later, and that ends any word. A simulated group was left so in 1 of 1,500 such reboots. That the real runs had this cause is inferred from their logs, which show the erasure and the change of leader.

**Fix.** A follower tells its leader of a Restart that it owes (`send` in `replica/turn.go`).

**Test.** `TestAFollowerPassesOnARestartThatItOwes` in `internal/core/raft/replica`.

**Cost.** Such a Restart comes at once, even if that follower would never have led.

**Found by** an independent tester of the fixes to quotas, on real processes.
