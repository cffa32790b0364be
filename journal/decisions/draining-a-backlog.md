# Draining a backlog

2027-01-04

> Partly superseded by [A share of each round](a-share-of-each-round.md) and [The store](the-store.md): the pacer and Pebble are both gone.

**The problem.** At full size 30 million events took 367 s to drain, at five times the steady p99, and three nodes ran out of disk.
We blamed the number of keys, since half of applying was finding places in the memtable.

## The benchmark

`BenchmarkCutAndDrain` takes one node's twelve shards through the peak, a 20-minute cut and a 200-second drain, in simulated time and with no network:

```sh
TMPDIR=/dev/shm go test ./internal/core/shard -run - -bench CutAndDrain -benchtime 1x -v -timeout 0 -share 0.25
```

At the full share its first run had 5.8 GB at the heal, where the real machines had 5 to 6.3. It also showed that we had blamed the wrong thing. For an event
of 300 bytes the store wrote 5,000.

## What was tried

At a quarter of a node; three runs, side by side on a busy machine. The last two rows also serve the peak's reads, which the first two do not.

| In the drain | µs an event | Bytes written an event | Most disk, MB |
|---|---|---|---|
| A key for each entry (0e82cda) | 35.6, 30.5, 35.2 | 4,470 to 4,710 | 1,666 to 1,685 |
| A key for each run of entries (76576e8) | 29.7, 28.8, 32.6 | 4,370 to 4,620 | 1,651 to 1,669 |
| 9ea4277, with the levels as they were | 27.2, 22.4, 24.8 | 2,720 to 3,700 | 1,639 to 1,687 |
| 9ea4277 | 26.0, 16.6, 17.5 | 1,200 to 1,230 | 1,491 to 1,498 |

- **Runs** took off a tenth of the CPU, and no bytes.
- **Checkpoints in place of the memtable** (61b183e) let a log's new table go straight to the last level. But only if nothing there reaches across the log, and
  compactions made tables that did. In the steady phase the third row wrote 11,000 to 14,600 bytes an event, twice what the first did.
- **The levels** (e9a85c8). Compactions now end their tables where a log does. The top level is compacted at six tables deep, not two, into a level twice as
  large, which leaves three levels where there were four. In single runs, depths of four, six and eight wrote 1,340, 1,150 and 1,030 bytes and cost the same CPU, since
  each table is one more filter for a read. Doubling the level again saved nothing, and took 6% more disk.
  This change had a bug: a bulk load could leave many sublevels that were nowhere six deep, so the store counted as strained for ever (mended in bd21163).
- **The disk.** [Before-images refer to the outbox](what-a-write-overwrote.md), and the replay window shrinks to an eighth of what is free. At the full share, one run each, the
  disk went from 5.8 to 5.2 GB at the heal, and from 6.3 to 5.6 at its fullest. That is an average node with half an hour of receipts; the one with the busiest tenant holds more.

The drain of `make compare`, on eight cores of a quiet machine, in turn: 101,000, 123,000 and 136,000 events a second on 0e82cda, and 195,000, 228,000 and 216,000 on 3a5fe92,
which has much other work in it too.

So short a drain is mostly its start. When one node came to lead all of a cell's shards, it had one node's starting pace where there had been three, and
that pace had been braked during the cut, for slowness that it had no part in. It now starts at 30,000, is not braked while idle, and rises by half in a period when no client writes:
163,000, 216,000 and 195,000 a second before (8e30741), and 242,000, 258,000 and 241,000 after (d7c1460). A drain of minutes gains nothing by that.

## Found on the way

A profile of real processes draining under load had a tenth of the loop in *reads that were waiting*. During a drain every far read with a token waits its full second,
and each batch that was applied had all their tokens parsed again. They are now parsed once, and have left the profile.

## Not done

Dropping records that are overwritten later in a batch, and larger batches when behind. A checkpoint already keeps only a key's last value, over many seconds,
and a larger batch only holds the loop for longer.

## A slow link is not a lost batch (2027-01-04)

An audit gave a returning region 12 MB to fetch over 10 Mbit/s, which is under 10 s of link. After 72 s, 140 of 144 entries were
still missing, and ten shards were reported as stalled. Three rules had each taken a queue for a fault:

- A stream sent its whole window again after 2 s without an acknowledgement, though it was only waiting behind the other
  shards on the same connection. Now it sends an empty batch behind the rest, and goes back only if the receiver reports a gap.
  It does the same after a silence, unless the other shard has a new leader.
- The receiver reported a repeated batch as a gap, which caused more repeats. Now it skips it.
- A shard that received nothing for a while changed leaders, and the new one sent everything again. Now a shard is not stalled
  while other shards' entries arrive from the same node. Envelopes end at 128 KiB and not at 1 to 3 MiB, so that they do keep arriving.

`TestABacklogCrossesASlowLinkOnce` sends 12 MB at 512 KiB/s on simulated machines, and every byte now crosses once. We did not try a
timeout that adapts to the link, since a connection keeps order and the receiver can know what a timer only guesses.
One entry that needs over 6 s to cross, such as 4 MB at 5 Mbit/s, still looks like a stall.
