# The judgement of health is not in the tree

2027-01-10

Two bugs are open, and have no marked test:

- **1313.** A new node that nobody can dial keeps most shards at two replicas after another node's death, with no alarm. A group is not repaired in the middle of a move, and moves to that node never end.
- **1314.** One follower's slow disk takes the p99 of reads with a token from 7 ms to 600, with no alarm.

A fix for both is in the history alone, in the four commits that end at `1120a169`. Each node times its ticks, round trips, syncs and applying, compares those
with its peers', and declares one verdict that leadership, reads and placement follow. The controller tests whether a node can be dialled, and gives up a
move that makes no progress. `git show 1120a169:journal/decisions/one-judgement-of-health.md` has the options and the figures.

**Why it was left out.** Its own stories and the takeovers' passed. The other stories did not end within their ten minutes on a saturated machine, and we have no result
from the kept seeds or from the fault tests, which now fail on any unexplained alarm. It changes the timing of every simulated run. Every other change of that kind broke a few stories
that had passed by luck.

**To take it up.** Cherry-pick the four commits. `replica.pb.go` must be generated again, and `docs/testing.md` and `simulation_test.go` conflict in a line each.
