# Backlogs have deadlines

2027-01-10

**The problem.** [One pace for every cell](standing-back.md) was wrong in both directions on 2 x 12 machines of two cores (`09e76b8f`, `brief-day.json`, once).

- **The busiest cell was left alone.** It receives about a fifth of a drain, and went at the assured 17,000 events a second although its leader was a quarter idle. It was not done after 330 s, so the next cut stranded 300,000 more writes.
- **Full leaders did not rest.** Write p99 was 200 to 900 ms in the drain, and 50 in the cut. No queue stood, so nothing slowed the drain.
- **Both ledgers took 130 s.** East had undone its busiest cell's writes after 24 s. The rest was one West leader's filing, at about 10,000 a second.

A write's wait follows the idle time of its leader, and hardly that of the followers. One had 38% of its time withheld, and its cell's writes took 19 ms.

| Idle cores at a leader, in the drain | 0.1 | 0.16 to 0.2 | 0.38 | 0.42 to 0.5 |
|---|---|---|---|---|
| A write's mean time there, ms | 111 | 39 to 47 | 19 to 21 | 11 to 14 |

**The roofline.** The busiest cell receives 5.9 million events. In 150 s that is half a core on each node, and a leader there has 0.4 to 0.85 idle at the peak.
It files 850,000 stranded writes at about 20 µs, and sends 1.9 million of its own. In 60 s that is half a core again, while its leader serves both regions' writes and has about a third of one.

## The choice

| Option | Verdict |
|---|---|
| A deadline of 130 s for a drain, at up to 50,000 a second (`0c610f37`) | Built, and replaced before it ran on such machines. It would take every leader to 0.2 idle cores, which by the table is 45 ms a write |
| Follow the leader's idle time alone | Not built. On a crowded host the busiest cell would take over ten minutes, and a takeover meanwhile doubles its rejoin |
| **Follow it, but never more slowly than meets a deadline of 280 s** | Chosen. A cell gains while it can, and may rest by as much as it has gained |
| The same for stranded writes | No. They keep the assured pace, and have 45 s, since East cannot take over until they are filed |

A deadline raises the pace to 50,000 at most, and only while the fullest node has some idle time. A queue of clients still slows everything eightfold.

Two changes are for the returned region, whose machines were half idle. Neither was timed by itself.

- A node with no clients widens its window by its idle cores. One step of an undo used to fill the window, and a slow round left the cores waiting.
- An undo prefetches the idempotency records that it drops. Nothing has read those since they were written, and most undoing nodes read the disk 1,300 to 2,000 times a second.

## What it gains

`d0f563aa`, and `1e28dd78` with an unrelated change to index builds, ran three times in turn. One core a node: `benchmarks/cell/run -shards 12 -scale 0.3 -backlog 300000 drain`. Nothing was missed.

| | Before | After |
|---|---|---|
| Thousands of events a second | 30; 33; 33 | 19; 18; 21 |
| Write p99 meanwhile, ms | 63; 45; 34 | 28; 28; 20 |
| Over the steady one | 3.1; 2.1; 3.8 | 2.7; 2.4; 2.6 |
| Write p50 over the steady one | 1.3; 1.4; 1.2 | 1.1; 1.1; 1.2 |

**On nearly full leaders a short drain is now gentler and two fifths slower, and 1.5 times the steady p99 is still missed.** A deadline binds only beyond two million events in a cell,
or half a million stranded writes, so this shows neither. [At full size](../findings/the-day-on-the-fourth-release.md#the-day-on-ce91dc63) the drain met its deadline. The rejoin did not, and took 196 s.

**A small rejoin hardly changed.** With a quarter of the peak, 96,000 stranded writes took 9.6, 8.6 and 8.5 s before, and 8.6, 8.3 and 8.3 after. West's pace bounds that, and nothing was read from the disk.
Beside it, a cell of two-core nodes replayed 11,300 to 12,100 writes a second before, and 10,900 to 12,100 after, where 6,250 are needed. A replay has not been timed on separate machines.

## A takeover's slow writes

By the second, on the separate machines, nearly all of them come in the one second in which the takeover takes effect. Their median is then 90 to 210 ms.
Four seconds of held writes are released, and the oldest have under a second left. `297d3cbb`, in the history only, has two remedies. Three runs each of `return`, as above; steady p99 was 8 to 19 ms.

| | Write p99 in the takeover, ms |
|---|---|
| As it is | 205; 168; 182 |
| The client hurries a held write in its last 350 ms, and not its last second | 130; 83; 150 |
| The steps that claim tenants begin 3 s late | 162; 114; 182 |
| Both | 119; 122; 115 |

**Neither was kept.** The second is within the noise. The first gains a third where a factor of eight is needed, and on the separate machines a released write took up to 950 ms, so some would time out.

## What stands in the way

The drain's 150 s, the ledgers' 60 s and the takeover's p99 all need more of one leader's two cores than its clients leave. Its profile in the return is flat: filing is a ninth of it, checkpoints a fourteenth and compaction an eighteenth.
Decoding a watch once and skimming stranded batches better would save about 2.5%, so they were not built. Two things might gain more: putting compaction off while the disk has room, and having a follower send the backlog.
