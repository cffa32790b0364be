# Why a witness with no disk

2027-01-05

This choice was in the starting design, and is written down late. The other options were weighed on paper, and none was built.

**The problem.** To one region, the other's death and a cut between them look the same. If it takes over in both cases, a cut gives two writers. If it takes over in neither, every
failover needs a person. Only a third site can break the tie, and whatever runs there is one more thing to operate, to back up and to lose.

| Option | Why not, or why |
|---|---|
| No third site | Supported. Both regions write through a cut, and a takeover rests on an operator's word |
| A third region with data | Half as many machines again, to settle a question of one bit |
| A voter of every shard's Raft group at the third site | It puts consensus across regions, which is [what we avoid](why-raft-for-each-shard.md) |
| A lock in etcd, ZooKeeper or a cloud's store | It ties the right to write to another system, and to that system's backups: a restored one hands out a lock that it had given before. It also cannot say whether it still hears the accused region |
| A witness that saves its vote | We promise right answers from a process that comes back on an old or empty disk. So it could not trust what it had saved, and would have to ask both regions anyway. The disk would add a way to fail, and save nothing |
| **A witness that keeps its vote in memory, and starts each run knowing nothing** | Chosen |

**How forgetting is made safe.** A witness can forget two things: a vote, and the leases that it gave.

- A vote takes effect only once the region that won it has committed it in its own directory, which is a Raft group. A restarted witness grants nothing until it has read both regions' directories, and each has
  recorded the new run in place of the old one. A vote of the old run is then either among what it read, or can no longer be used.
- It cannot know which leases it gave, so it assumes the longest that could have been, and a takeover waits that out.

So a crash, an empty machine and an old machine are one case, which every start exercises. [ownership.md](../../docs/development/ownership.md) has the rules, and [the models](../findings/what-the-models-found.md) check them with restarts of the witness.

**What we had not foreseen.** Since a restarted witness is harmless until it has heard both regions, restarting it is a fence that any operator can set. `failover --witness-stopped` [came to rest on that](a-survivor-needs-no-human.md).

**What it costs.** A witness that restarts while a region is dead stays useless until that region is back. If that happens before the takeover, the survivor stops writing until an operator orders the failover.
If it restarts during a cut, both regions stop writing until the link is back. A saved vote would help only if it were trusted, and a trusted old disk could give two writers.
