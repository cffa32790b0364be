# Catching up beside clients

2027-01-08

## A return got writes refused

On `59cbc9ed`, with `region-returns.json` on six cores, East's return got a quarter to two fifths of all writes refused, and that went on after lag was normal. `cd3f5b49` refused none.

We suspected the drain's share. But the writes were shed by the survivor, which applies none of the backlog, and whose loop was a fifth busy. Its stages, as means in ms, on `0f001dc3`:

| | Alone | East returns | The same, mended |
|---|---|---|---|
| From admission to the answer | 11 | 58 to 64 | 69 to 77 |
| Waiting for admission | 0.1 | 142 to 252 | 5 to 8 |
| Shed, a second | 0 | 320 to 1,160 | 0 |

East's nodes took cores, so every hop of a write was slow. Admission's window was 40 ms of the node's throughput. Once a write took longer than that, each window let less through than the last, down to the least, and retries kept it there.
The window now also covers twice the time of a write that has few before it (`admission/round_time.go`). A larger least window was not tried, since a slow node would then queue for that much longer in a real overload.

**That alone was not enough** on our cores, which other work shared. The servers now did the writes, and the generator fell 3 s behind and dropped reads. With [cheaper documents](packing-documents.md) and a cheaper store as well, one run missed nothing in any phase, and lag was normal after 30 s.
The cores were still full for that time, and write p99 was 2.6 s, nearly all of it the generator's delay.

## What an event costs

`BenchmarkBacklog` gives one replica's µs for a write, with its log and checkpoints. One run each, side by side on a crowded machine:

| | Written | Received | Undone | Filed as stranded |
|---|---|---|---|---|
| `86cae403` | 31 | 14 | 33 | 18 |
| `6e68c1aa` | 35 | 7.5 | 17 | 13 |

Applying was only a quarter of receiving. The rest was the store's sorting and saving, and the gain is the store's. So we built no special way to apply a backlog.
30 million events in 150 s are 25,000 a second for each cell and direction, which is now a fifth of a core on each node.

## How fast to drain

Three things held a drain far below that on small machines.

- **Its share went by the node's average speed,** which writes that wait for the disk pull down to 64 entries a round. It now goes by its own. Only a simulated pipeline shows this by itself.
- **Shards took turns to undo,** so all finished together, and the survivor began to file only then. They now go one after another (`mirror/steps.go`). This was not timed by itself.
- **The share was at most 256 entries, however long a round took.**

`cell-drain.json` and `cell-stranded.json` ran side by side on a quiet machine, with two cores for each node, three times in turn. Steady write p99 was 4.4 to 6.2 ms, and nothing was missed.

| Entries a round | Thousands of events a second, both ways; 50 are needed | Write p99 meanwhile, ms | 402,000 stranded writes are in both ledgers, s |
|---|---|---|---|
| 256 | 109, 126, 81 | 29, 18, 24 | 16.8, 14.4, 20.2 |
| 640 (`2167e963`) | 182, 81, 174 | 35, 88, 34 | 12.6, 21.1, 14.2 |

So with rounds of 2 ms, 256 is twice as fast as is needed, and clients pay for that. With the 10 ms of small machines it is too slow. The share now follows the time of a round, for 45,000 a second, up to 512.
That has since been [replaced by even spacing](../findings/the-worst-day-at-full-size.md#the-tail-of-a-drain).

**The target of 1.5 times the steady p99 was missed** on that machine, by both shares. Not tried: slowing a drain as soon as checkpoints have to hurry.
