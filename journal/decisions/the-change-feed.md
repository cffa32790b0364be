# The change feed

## The problem

An ordering service followed the logs. After a move it showed cancelled orders as live, since a tenant's writes were then in two logs with no order between them.
A careful version still shipped 29 orders that a takeover undid. And a consumer that began late, or fell behind, had no way to start.

## The design

The servers keep nothing for a consumer. Its cursor has one entry of each log of each shard, and `shard/feed.go` has the four rules. Unless a commit is named, the other options were weighed and not built.

| Question | Chosen | Otherwise |
|---|---|---|
| The order of two logs | An entry says which offset of the other log it follows. Only entries that are no writes, and the first write after a handover arrives, need to | On every write: six bytes each, and the commands of 0.1.0 would apply differently. An index of handovers: one more table to trim and to re-seed |
| What a place holds | Two offsets and 32 bits for both incarnations: about 17 characters a shard | Two marks: about 70. They can tell "not yet" from "never" by themselves. A quorum read in each region now does that |
| What is safe to show | What the shard's replicas have recorded as delivered | What the leader has heard: every read would go to the leader. A quiet shard records a delivery only at its next tick, in 10 s, so a waiting consumer has it do so at once |
| A reset | One tenant at a time, from the moments that backups use, while the logs are followed for the rest | The records that are unchanged since the cursor: nothing is held, and it ends right, but it shows a state that never was. One snapshot a shard: losing it costs the whole shard |
| A long poll | It asks again after 25 ms, and at least four times a second | A parked read at each shard: 47 would be left behind by each page. The pause also makes pages large under load |

A place never rests on a stranded entry, but before it. So "is this entry still in force?" is the whole test of whether anything that was delivered has been undone.

## What it costs

Each write is read once, on one of its six replicas: a decode, 2 µs to decompress, a token, and perhaps one hop and the JSON. At 10 µs, the peak's 25,000 a second would take a quarter of a core, or 2% of the servers' 11.

`benchmarks/cell/run -records 800000 -seconds 7 -consumers N feed`, at e0e67321 on 32 cores, holds the whole peak without, with and again without consumers over HTTPS. Three runs of each:

| Consumers | Server cores, over the mean without | Delay from a write's sending: p50; p99 | The first copy of 40,000 tenants | Later resets |
|---|---|---|---|---|
| 1 | 0.96, 0.97, 0.99 | 124-133; 167-184 ms | 4.8-5.6 s | 0 |
| 8 partitions | 1.00, 1.02, 1.08 | 115-117; 147-152 ms | 1.0-1.1 s | 0 |

The two phases without a consumer differ by up to 14%, so this shows that the cost is under a tenth, and not what it is. It was not measured on separate machines, or with data beyond memory.

## What failed

- **Resets and logs in plain turns** (3579c164). A page of records ended each page, so a busy shard got an eighth of a page each time round. In a story with short logs, its log outran a consumer
  that could easily keep up, which then had four resets for two tenants. A cursor now notes each shard's backlog, and no reset goes on while there is one: two resets.
- **Any number of pages at once** (3579c164). Under a flood of first pages, on four crowded cores, a neighbour's median read took 65 ms and a node 368 MiB. With four at a time for each token and tenant, 31 ms and 286 MiB. It is now two.
- **A survivor that has abandoned its log trimmed it to the end at every tick,** so in a long outage the feed would have been nothing but resets. It now does so only once.
- **`caught_up` as the end of `homeport changes`.** Under load some write is always crossing the link. Pages also say `behind`.

## What it cannot do

- A tenant that was lost with every disk that knew it cannot get a `deleted`: a cursor of bounded size cannot list tenants. The page says `undone`.
- A cursor cannot be smaller than two offsets a shard, so one follows at most 400 shards.
- A shard's logs wait while a busy tenant's records are given. If those take longer than the logs are kept, the shard begins again. (Superseded by the fix of [bug 779](../bugs/779-smaller-stalls.md).)
- A record that cannot be read holds back its whole tenant until it is replaced.
