# Why Raft for each shard

2027-01-05

This choice was in the starting design, and is written down late. The other options were weighed on paper, and none was built.

**The problem.** An acknowledged write must survive the loss of any one machine, and must not wait for the other region, which is 70 ms away.
Its record and its entry in the outbox must be saved together or not at all. A region has up to 500 machines, and any of them may pause or come back on an old disk.

| Option | Why not, or why |
|---|---|
| One consensus group across both regions | A majority of two regions is both, so every write pays 70 ms and a cut stops one side or both. With the majority in one region, that region's death stops the group |
| One Raft group for a whole region | One leader would order all of the region's writes, and every member would hold all 60 million records. More machines would add nothing |
| One group for each tenant | 40,000 groups, each with its elections, heartbeats and log to the other region, for tenants that write less than once a second on average |
| A primary and backups, or a chain, for each shard | Something must still agree on who the primary is, so the directory would be part of every recovery. A write also waits for the slowest replica, until that is removed |
| Quorum writes with no leader | They give no single order, and the outbox, conditional writes and the check of the epoch all need one |
| An existing database in each region, with a message broker between them | The lease must be checked after the commit and before the answer, and a takeover must undo writes in log order. Both would have to be added from outside. [PostgreSQL](postgresql-peer.md) is what we measure against |
| **A fixed number of shards, each a Raft group of three in each region** | Chosen |

**Why it fits.** A shard's Raft log gives one order, and everything else is a consequence of applying it. The check of the owner and the epoch, the change of the records and the
outbox's entry are one step, which every replica takes alike. A change of owner is an entry in the same log, so each write is plainly before it or after it. A write waits for two machines
of three, so one slow follower delays nobody. A shard elects a leader without the directory, and a failure stops only the shards that the machine led. And etcd's library has no threads, clock or
disk of its own, which is what lets the simulator run the real code.

**What it cost.**

- Many groups mean many packets and syncs. A node's groups therefore share [one log](raft-log.md), are placed in [cells of three](placement-in-cells.md), and have [one leader a cell](one-leader-a-cell.md).
  The last of these alone took a node from 980 syncs a second to 430.
- Raft assumes that a disk never forgets. Ours may, so every start [compares logs with the other voters](old-and-empty-disks.md) first.
- A tenant lives in one shard, so [one leader bounds its writes](../findings/a-busy-tenant.md), and no transaction spans tenants.
- Raft says nothing about which *region* may write, since each has a majority of its own. That takes [a lease](leases-and-fencing.md) and [a witness](why-a-witness-with-no-disk.md).
