# Proving the link before a move

2027-01-04

A shard counted as linked for a second after it had last heard its peer. A move sent in that second passed its dry run, and the old owner gave its
tenants up to a region that could not hear of it. They had no writer for the whole cut, and nothing said so.

## What counts as proof

Only the last of these was built.

| Proof | Why not |
|---|---|
| A shorter silence before a shard counts as cut off | It shrinks the window, and makes every far write fail at a hiccup |
| A heartbeat that the lag's clocks date after the order | It shows only that the peer can speak. In a one-way cut the move is still lost |
| A question and an answer for each shard | A new message, and callers to keep and to expire |
| Offer, accept, commit | The commit can be lost just as the move was |
| **Each envelope echoes the newest clock that its sender has had from the receiver** | It costs one field an envelope, and no packet |

A heartbeat of the shard, in an envelope whose echo is later than the order, proves both directions and that the peer's leader is there. The move
waits for one, in its dry run and again for real. It may then wait for spare capacity, so the proof must also be under 150 ms old as the move is
proposed. The tenants are written all the while.

## The pause

`benchmarks/workloads/storm.json` with shorter phases, 48 shards on six cores, the two commits alternately. The machine was busy with other work, so this shows only that the
pause has not plainly grown. The failback as a whole takes two more round trips.

| 20,000 tenants go home | Pause at p50 | At p99 | The whole failback |
|---|---|---|---|
| Before, `944a4b8` | 137, 148, 123 ms | 268, 274, 154 ms | 1.0, 1.1, 1.0 s |
| After, `beed2a1` | 135, 122, 129 ms | 181, 163, 169 ms | 1.4, 1.2, 1.2 s |

A first run of `beed2a1`, on its own, gave 138 and 230 ms.

## The window that remains

The link can fail between the proof and the move's arrival. The old owner cannot take the tenants back, because it may be only the answer that was
lost. So each shard keeps the first 20 names with the record of the order, and its status gives them while the move is undelivered and the link is down. It says that they
*may* have no writer. The ways out are a heal, or a failover in either direction.

## What we had not expected

Four fault tests depended on the bug: they sent a move into a cut in order to have one in flight. They now cut the link as the old owner applies the move, which
on real processes must happen within 35 ms and may take several tries.
