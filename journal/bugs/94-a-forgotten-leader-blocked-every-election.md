# 94. A leader that was forgotten and heard at once blocked every election

**How it showed.** In seed 2000300025 East's directory lost its leader while it was moving to another node, on a bad network. All four voters were up, and it never elected another. So East had no lease, and no word could have helped.

**Cause.** Raft refuses votes while it knows a leader, and is not ticked here. The replica tells it to forget a leader that is down or has stepped down. If a late message from that leader arrived in the same turn, Raft knew it again, and reported no change.
The replica then believed that it had no leader, so it never told Raft to forget again. A campaign clears that. But of the two replicas that this befell, one still took itself for a learner, and the other was behind the best log that it had heard of. Neither may campaign, and the others needed one of their votes.

**Fix.** A replica with no leader looks whether Raft has one, after each of Raft's steps (`leaderReturned` in `replica/election.go`).

**Test.** `TestAReplicaThatHearsItsLeaderJustAfterForgettingItStillVotes`, in `internal/core/raft/replica`, and the seed.

**Cost.** None.

**Found by** the simulator's random runs.
