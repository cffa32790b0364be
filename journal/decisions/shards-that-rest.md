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

On four crowded cores, one run each, six idle nodes with 1,536 shards took 3.13 cores. Resting brought that to 0.86, and the grants and the agent's stock-taking to 0.52.

**What the other tests would have missed.** We ran nine topics of stories with `ActsLarge` forced on. A resting replica's lag was sampled too seldom to find a sick node,
and a handover to the standby waited for its lump. Both are mended. Three stories still fail that way. Two read a follower without a token, just after a write elsewhere.
The third damages every replica's index, and looks like [bug 779](../bugs/779-smaller-stalls.md); we did not trace any of them.

## The count of shards

The setting's default stays 48. A node refuses a folder or a peer with another count, so a new default would stop the upgrade of every cluster that had relied on the old one.

## A giant's cell

`placement.Relieve` moved a shard only if that took 2% of a fair share off its cell. So a giant's quiet neighbours stayed behind it, and with over 50 shards a cell none was worth moving.
The least gain now follows the mean shard, and all others leave a shard that alone has over 1.1 times a cell's share. Only unit tests have shown that.
A smaller giant keeps some neighbours, since the other cells would otherwise have more to do than it has.
