# 233. A leader that copies had elected stayed in office

**How it showed.** All three of a directory's nodes ran, and it committed nothing, for good.

**Cause.** Its leader had been elected by copies of the other two voters, which were then powered off. The originals had another history and a longer log, and rightly refused its entries.
But one of them took it for the leader, and so refused the other's request for a vote.

**Fix.** A voter forgets its leader once that reports a history which may be a rival's (`hearLeader` in `replica/report.go`).

**Test.** Only seed 3000019285, which is kept. It shows the bug for as long as its timing stays the same.

**Cost.** None.

**Found by** the simulator's copies.
