# Mirroring a log, and keeping it from coming back

2027-01-04

> Partly superseded by [Lag as a proof](lag-as-a-proof.md), which replaced the way in which lag was computed.

**The problem.** Each region must apply the other's changes in order, once, through cuts, crashes
and changes of leader on either side, and must never send them back.

## What others found

| Source | Fact | What we took |
|---|---|---|
| Kafka KIP-382 (MirrorMaker 2) | A mirrored topic is named after the cluster it came from, which is how cycles are seen. | Logs are `east.17` and `west.17` in both regions. |
| KIP-1279 | MirrorMaker renumbers what it copies. Its offset translation is lossy, so consumers see duplicates after a failover. | A copy keeps the origin's offsets. A token means the same in both regions. |
| apache/pulsar#26113 | The receiver dropped whatever was below its highest position. One failed send, overtaken by later ones, was then dropped as a duplicate and acknowledged. | The inbox takes the *next* offset and nothing else. |
| apache/pulsar#25861 | That position was saved apart from the data, and as two keys, so a reload could lose it or mix it. | The position is the key of the inbox's last entry. |
| Kafka KIP-101 | An offset alone cannot show where two logs part. | Each batch names the incarnation of the entry before it. |

## Loop prevention

The usual way is to tag each change with its origin and filter on the way out. A filter can have a
bug, so there is none here. The outbox and the inbox are different key ranges. One function,
`change.append`, writes the outbox, and nothing that arrives on the link is passed to it. The mirror
reads only the outbox. A batch in the receiver's own name is refused where it is applied, and the
transport has already refused a peer of another cluster, shard count or site.

## Push, with the receiver as the only judge

Pulling is simpler, but at 70 ms a long poll either adds a round trip to lag or needs the same
pipeline as pushing. So the sender pushes ahead of acknowledgements and goes back on a reported gap
or after two seconds without progress. Everything it believes is a guess: the receiver's state
machine checks origin, term, offset and incarnation as the batch is applied, and then each tenant's
epoch and sequence number. A leader that has been replaced can therefore keep sending for as long
as it likes, and a new one starts from nothing but the twin's next word.

Batches, acknowledgements and heartbeats of all the shards that two nodes lead share one envelope.
Regions of equal size are laid out alike, so a node usually has one such peer.

## Finding the twin

The first sketch had non-leaders answer with a hint, as Raft clients do. It was dropped before it
was written: a new leader has to announce itself anyway, so a leader that has heard nothing for
400 ms greets all three copies, only a leader answers, and the higher Raft term wins.

## Lag

Lag is the age of the newest heartbeat whose log end the inbox has reached. Three things that the
design does not mention would make a plain version wrong:

- After a cut TCP delivers old heartbeats, which look new. So each carries the sender's clock, and
  the receiver keeps a lower bound on that clock, which decays by the allowed drift.
- A new leader has seen no heartbeat, and would report no lag in the middle of a drain. So the lag
  is replicated with the shard's tick, and the next leader starts from it.
- A region that restarts as a whole has only that tick, from before it died. One that had been dead for 148 s
  reported 0.25 s. So the twin's greeting says how long it has had what the inbox lacks, up to its replay window.

The last two were patches, and still understated: [Lag as a proof](lag-as-a-proof.md) replaced them.

The same lower bound gives a far write its expiry, in the clock of the process that will receive it.
