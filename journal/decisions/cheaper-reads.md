# Cheaper reads

2027-01-08

**The problem.** Reads are twelve of every thirteen requests. The targets were 4 µs of server CPU for a get and 50 for a list of 20, against limits estimated at 1.4 and 15. **Both are missed.**

`benchmarks/cell/run -tenants 10000 -records 600000 -seconds 6 -rate 600000 get`, and `-rate 60000 list`. One run each, on 32 quiet cores; the last column is from another such machine.

| | `73bbc480` | About `f80fd25b` | `7d816618` |
|---|---|---|---|
| Server CPU for a get, µs | 13.8 | 9.2 | 8.1 |
| For a list of 20 | 99 | 86 | 72 |
| Allocations for a get, and their bytes | 9.8; 3,400 | 3.4; 600 | 3.4; 590 |
| For a list | 90; 51,000 | 21; 2,300 | 21; 2,300 |
| The generator's CPU for a get, µs | 9.9 | 6.6 | 7.3 |
| For a list | 57 | 33 | 29 |
| Its own median delay at 600,000 gets a second, ms | 664 | 26 | 0.9 |

The store gained a cache of records between the first two columns, and documents came to be compressed. **The changes below were not timed apart from those, or from each other.** The shares are from profiles.

| Change | What it had taken of a get |
|---|---|
| Answers are encoded in pooled buffers, with a size for each power of two | 3.5% in growing them, and 5% of a list |
| A record is read into the reader's own memory; tokens, ETags and records are made many at a time; a get is decoded in one piece | Allocation was 8.6%, and is 3 to 5% |
| A tenant's name is not copied to find its shard | 2% |
| [A quicker check of documents](checking-json.md) | 3% of a leader's writes |

Tokens and ETags are cut from blocks that are never overwritten. To reuse one buffer would save a little more, but a clone of a response shares its strings, and would then show another read's token.

**In the Go client,** a response is decoded once its call is known, and a finished read's call is used again. With `Call.Borrows` an answer is lent from the frame that it came in. The generator sets that, and checks the same bytes as before.
It also leaves room for about ten seconds of garbage, since its own collections made its requests late.

## Why the targets are missed

We guessed that the API's accounting was the fat. It is about a tenth. The rest is spread over lookups that follow one pointer after another, which we take for misses of the processor's cache. At 9.2 µs a get was:

| Unpacking | The store | Admitting | TLS and sending | Encoding and counting the answer | Finding the tenant | The token |
|---|---|---|---|---|---|---|
| 23% | 17% | 11% | 11% | 8% | 5% | 2% |

**A second design** sent each shard's reads to one follower, so that each had half the tenants, dictionaries and records to cache (`cdbc4df0`). It lost: 15.6, 16.2 and 15.9 µs against 14.9, 15.1 and 14.7, in turn on eight crowded cores
at 150,000 gets a second. It sends twice the packets. It may yet win where the records do not fit in memory, which was not tried.

**A third design** walked a batch's lookups side by side, 24 at a time, so that their misses overlapped (`a23f8c01`). With a switch inside one run, the reading itself fell from 12.7 to 11.3 µs a get on crowded cores.
On two-core machines at the peak, four followers took 11.0, 13.8, 13.0 and 12.6 µs against 11.4, 14.9, 13.0 and 13.2. That is under 2% of a node, for 450 lines, so it was not kept.
We had expected three times as much. But a batch begins with cold caches, its code's included, and `pread`, unpacking and lists, which are two fifths of the reading, gain little.

Two searches were a tenth of the reading there: for a key's page, and for the end of a list in the memtable. Both now look at less memory (`39fb5e4f`). That was not timed apart.
