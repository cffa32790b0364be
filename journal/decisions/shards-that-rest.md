# Shards that rest

2027-01-10

**The problem.** Six idle nodes took 0.16 cores with 48 shards and 2.4 with 1,536, and at a twentieth of the peak the latter's write p99 was seconds.
Shards cannot be split, so that bounded how far a cluster could grow. The target of 0.4 cores leaves about 33 µs a second for each replica. A leader's took 500, and a follower's 220.

A profile showed no one cause. Some forty loops visited every shard 7 to 20 times a second, and each visit was a few misses of the cache.
Four kinds of message also named every shard: the link's beats, the standings in heartbeats, roll calls and grants.

## The options

| Design | Why not |
|---|---|
| Make each visit cheaper | It would have to be ten times cheaper |
| Visit a shard only on an event | Every one of dozens of waits would need its own wake-up, and one that was forgotten would be a stall for ever |
| One checksum for all of a node's idle streams | One stream that had changed its leader would silence all the others |
| **Idle shards take turns, and events only bring a visit forward** | Chosen. A forgotten event costs 900 ms |

## The design

Package `rota` lists the shards that are stirred, and a sixth or an eighteenth of the rest. Nothing rests on a node with 64 shards or fewer, below feature level 4,
or, on the link, while that is down or a region is deposed.

- **Standings.** A heartbeat leaves out the groups that rest. Each standing keeps its own date, so a proof of being current is as true as before, and up to 900 ms older.
  That still outlasts a change of leader. Ordinary writes do not stir a replica.
- **Beats.** A stream that comes to rest numbers its last beat, and the node lists those numbers every 150 ms with a fresh date. So lag stays a proof.
  This is the one place where an answer depends on a stir. Under `selfcheck` each listed beat is compared with the one that would be sent.
- **Roll calls.** A resting group points to its follower's last answer, whose date moves for as long as the answer is the same.
- **Grants.** The directory's leader had worked out its own some 30 times a second. With many shards it now does so as often as other nodes.
- **Ticks** of different shards come 10 to 18 s apart, so that they do not all come at once.
- Two sums over all shards were made for each batch and for each tick. One is now a counter, and the other is made once a heartbeat.

Few shards never rest, so the usual tests would not meet any of this. A third of the simulator's seeds therefore set `ActsLarge`, which also brings on [lumps](a-standby-and-lumps.md).

## What it gained

`8e5ca28c` and `38f98296` ran in turn, three times, on 12 cores of a quiet machine, with their files in memory:
`benchmarks/cell/run -shards 1536 -records 20000 -tenants 5000 -seconds 6 idle`. The later commit also has lumps.

| | Before, 1,536 shards | After, 1,536 | After, 48 | Must |
|---|---|---|---|---|
| Cores of six idle nodes | 2.86, 2.57, 2.67 | 0.74, 0.70, 0.70 | 0.21, 0.22, 0.22 | 0.4: **missed** |
| Write p99 at a twentieth of the peak, ms | 512, 502, 586 | 31, 31, 25 | 3.0, 3.0, 2.3 | 1.2 times 48's: **missed** |
| Write p50 there, ms | 89, 38, 59 | 1.7, 1.7, 1.5 | 1.1, 1.1, 0.9 | |

On four crowded cores, one run each, the idle nodes took 3.13 cores. Resting brought that to 0.86, and the grants and the agent's stock-taking to 0.52.

**Where the rest goes.** An idle leader spends a sixth of its time dating the beats that it lists, and a quarter on the shards whose turn it is. Reports of lag, grants and the collector have most of the rest.
We take the tail to be the passes that still visit every shard in one turn of the loop. The largest is the status, which the benchmark asks for all the time: it was 14% of all CPU under that load.
Next come grants, standings and lag probes. Each would have to be cut into slices, or list only what has changed.

**What the other tests would have missed.** We ran nine topics of stories with `ActsLarge` forced on. A resting replica's lag was sampled too seldom to find a sick node,
and a handover to the standby waited for its lump. A read that met damage waited too long for the repair. Those are mended. Four stories still failed that way, and their names were not kept. A later run of eleven topics, with `retries` and `budgets` cut short, found these:

| Stories | Cause |
|---|---|
| A lost record expires with the others | **A bug.** With logs kept for a second, a tick was due at each look that a resting shard got, so it never surveyed. A shard whose survey is due no longer rests |
| Two on lag, in `mirroring` | A resting shard reports 0.16 to 0.23 s, where the story allows 0.15. That errs on the safe side |
| Two on old keys, in `retries`; one on expiry in the feed | They wait on a read of a follower, which is a lump behind, and so miss the moment that they need |
| Two in `budgets` | Not traced: a heal after a cut that filled the disks, and a rejoin with two large batches in flight |


## The count of shards

**The default stays 48,** which can fill 48 cells, or 144 machines a region, though it balances well only up to 24. We had meant to make it 192.
But a busy shard is not free: a round costs each shard that it touches an entry, a job and a batch on the link. At a cell's share of the peak on two-core nodes,
48 shards in the cell took 4.51, 4.39 and 4.45 cores, where 12 took 4.22, 4.30 and 4.21. Their write p99 was 12.2, 9.2 and 11.5 ms, against 6.9, 6.5 and 7.5.
So four times the shards would cost a cluster of 24 machines 5% of its cores, and add two thirds to its p99. One that expects to grow should choose that itself.

Also, a node refuses a folder or a peer with another count, so a new default would stop the upgrade of every cluster that had relied on the old one.

## A giant's cell

`placement.Relieve` moved a shard only if that took 2% of a fair share off its cell. So a giant's quiet neighbours stayed behind it, and with over 50 shards a cell none was worth moving.
The least gain now follows the mean shard, and all others leave a shard that alone has over 1.1 times a cell's share. Only unit tests have shown that.
A smaller giant keeps some neighbours, since the other cells would otherwise have more to do than it has.
