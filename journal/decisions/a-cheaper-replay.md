# A cheaper replay, and what is left in filing

**The problem.** A cell of two-core machines must replay 6,250 stranded writes a second beside the peak, and file 18,000.
[At full size](../findings/the-worst-day-at-full-size.md) it made 850 and 3,000. Such work gets a few milliseconds of each
round, so its rate is inverse to its cost.

**The roofline.** A replay is a write, and an item that is read and stored again. In `BenchmarkBacklog` a write takes a
replica about 33 µs with its checkpoint, and a replay took 67. The profile showed the rest: each check decoded the item
and the tenant's watch for itself, and each item looked for its namesakes in a table that is keyed by a hash.

**The decision.** There is still one judge, for a replay by id, a bulk replay and a summary. A second, quicker one for
plain items would drift from it. Instead a step's memo answers more of that judge's questions (`shard/memo.go`).

## What each change gained

`go test ./internal/core/shard -run xxx -bench Backlog -benchtime 1x -benchmem`, three runs each on a crowded machine. Each
row has those above it. Times vary by a fifth there, so only the second change and the total stand clear. Allocations
repeat exactly, and are for one stranded write in all its stages.

| Change | A replay, µs | A summary, µs | Allocations saved |
|---|---|---|---|
| None | 67; 70; 57 | 56; 54; 49 | |
| Values are encoded in scratch memory (`e6097f99`) | 71; 68; 57 | 54; 50; 57 | 35 |
| The item and the watch are decoded once (`53e983d3`) | 58; 58; 56 | 42; 37; 41 | 101 |
| The Bloom filter knows which keys have several items (`6b34de8a`) | 55; 43; 53 | 46; 42; 39 | 9 |
| No scan for a tombstone in a tenant that has none (`2d61321d`) | 56; 46; 44 | 41; 38; 33 | 11 |
| Items and records are prefetched (`193bb969`), which does nothing in memory | 50; 46; 46 | 45; 42; 39 | 0 |

That benchmark has no deletes. A tenant that has some gains nothing from the fourth change.

## On real processes

One cell a region, two cores a node, on an otherwise idle machine. Three runs of `bbc1fdd6` and `96243bd3` in turn, with
both cases side by side. Every record was right, and no request was missed.

```sh
C="0-1 2-3 4-5 6-7 8-9 10-11" S="-stranded 100000 -stranded-tenants 800"
benchmarks/cell/run -cores "$C" $S -memory 4GiB -records 300000 -tenants 10000 -seconds 6 -scale 0.25 replay
# From the disk, with `go run ./scripts/evict DIR 1` beside it:
benchmarks/cell/run -cores "$C" $S -memory 512MiB -records 100000 -tenants 4000 -seconds 5 -scale 0.03 replay
```

| | Thousands of replays a second | Write p99 meanwhile, ms | Over the usual |
|---|---|---|---|
| A quarter of the peak, before | 10.9; 11.6; 11.4 | 26; 15; 18 | 5.2; 2.6; 1.1 |
| After | 12.9; 12.2; 12.9 | 13; 26; 13 | 1.6; 4.5; 2.0 |
| From the disk, at 3% of the peak, before | 8.9; 8.8; 8.4 | 17; 16; 16 | 2.6; 2.1; 1.7 |
| After | 11.0; 10.6; 10.8 | 14; 29; 14 | 1.9; 4.2; 1.9 |

So here a cell has twice the rate that it needs, and its write p99 is at the limit of twice the usual, and beyond it in one
run of three. **This does not show the rate at full size,** where rounds are several times as long. A share of 5 ms in a
round of 40 would give about 2,700 a second.

## What was left alone

- **Undoing and filing are no faster.** With no other load, 40,000 to 44,000 writes a second reached both ledgers, before
  and after, and 21,000 to 29,000 from the disk. A filed write takes a follower about 16 µs. The survivor's leader spends
  a third of its time applying, over a quarter on checkpoints and a quarter on its loop. The watch, the item, the search for a retry and the namesakes take 3 to 6% each.
- A stranded write is stored twice in each region, in a log and in its item, and once more when the item is closed.
  To store it once would save the most, and would change what repair and a re-seed rely on.
- We guessed that a watch makes the survivor's own writes much dearer. Reading it and the tombstones is 1.6 µs of 36, and as much again until the takeover has claimed its tenants.
- One tenant's items go a step at a time, 256 at most. The busiest tenant will be the tail of a replay at full size.
