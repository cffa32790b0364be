# A dictionary for each tenant

2027-01-08

**The problem.** Bugs [1](../bugs/01-dictionaries-of-one-name.md) and [63](../bugs/63-a-shared-dictionary-showed-a-neighbours-data.md) were fixed by storing small documents as they came. A node's 15 million records
then took 11 GiB and no longer fitted in the kernel's cache, and the full-size cluster refused 4 to 10% of the peak. Compression had to come back, with nothing shared between tenants.

**The roofline.** The generator's mean order has 507 bytes, of which about 110 are random, so nothing can beat 4.5 times. A whole get should take 4 µs. A node has 10,000 to 50,000 tenants, so a dictionary
must be a few kilobytes, and is never in the processor's cache.

All timings here are from a crowded machine unless they say otherwise, so only their ratios count.

## Which code

`go test ./internal/core/storage/compression -run - -bench 'StoredSize|Tenant'`. How many times smaller a tenant of 1,500 orders becomes, with its dictionary counted once:

| | wholesale | storefront | indented | grid | messages | sealed | wholesale: 100 orders; 10 |
|---|---|---|---|---|---|---|---|
| **Phrases with fields** (kept) | 3.32 | 4.15 | 4.92 | 2.99 | 1.72 | 1.43 | 3.04; 1.92 |
| [The old phrases and Huffman codes](packing-documents.md) | 2.86 | 3.55 | 4.61 | 2.97 | 2.41 | 1.49 | 2.04; 0.91 |
| zstd, with 4 KiB of orders as a raw dictionary | 2.10 | 2.74 | 3.41 | 2.08 | 1.70 | 1.27 | 1.91; 1.06 |
| S2, with the same | 1.74 | 2.38 | 3.04 | 1.48 | 1.37 | 1.08 | 1.63; 1.06 |

On wholesale orders. A cold tenant is one of 40,000, whose stored dictionary is opened for this one document.

| | Training | Warm: compress; decompress, µs | Cold | Memory to open it for each |
|---|---|---|---|---|
| **Phrases with fields** | 0.7 to 1.1 ms | 2.0; 1.3 | 10; 3.3 | 5; 3 KB |
| The old code | 44 ms | 4.2; 2.4 | 426; 258 | 114 KB |
| zstd | none | 13; 3.6 | 167; 13 | 1,052; 16 KB |
| S2 | none | 4.5; 0.8 | 16; 3.2 | 33 KB; none |

We had hoped that a raw dictionary would do. It removes the names of fields, but most of what is left is codes and numbers, which need fewer than eight bits a symbol. The code that we kept
learns an alphabet and a usual length for each field, and which phrase comes next (`compression/phrases`). It loses to Huffman codes on free text.

## Blocks within a tenant

`061a0f8e` has them as a layer over the real store, with a benchmark; no node ever ran them. One shard had 833 tenants of 200 wholesale orders, without labels. It then aged by 220,000 overwrites, in checkpoints of 10,000. One run.

| | Bytes a record: loaded; aged | A get, µs | 20 neighbouring gets: loaded; aged |
|---|---|---|---|
| A dictionary for each tenant | 204; 212 | 9.4 | 84; 91 |
| zstd blocks of 4 KiB | 249; 521 | 16.3 | 56; 282 |
| Of 16 KiB | 214; 482 | 27.8 | 60; 352 |

Blocks need no dictionary, and win on a list of fresh records and on free text (266 bytes against 359). But a checkpoint has few records of each tenant, and a block stays until its last record goes. Packing them again,
which we did not build, would mend that with more writes. All six copies would also compress, and the Raft log, both logs and the link would stay plain.

## Keeping a dictionary

- **Its name** is 47 bits that its node counts from a random start. A place in the tenant's order would be shorter, but a commit is compressed before it has one, and old disks or a false vouch can use one twice.
- **It rides with every write that needs it, until both regions have it.** The old ones rode only with the first, so one lost Raft entry could make all later writes unreadable. The price is that single writes stay plain
  for a round trip after a new dictionary, or for the rest of a cut.
- **It is stored twice,** since on a last disk one bad sector would otherwise take all of a tenant's records.
- **It is never dropped,** so a tenant may have only two more each time that its writes double. It keeps only words that three or more documents had, and those outlive the documents.

To see whether repair still mends what it did, we ran the stories of damage, old disks, the ledger, takeovers, mirroring and retries on a build in which every tenant had a dictionary from its first write, and the code left
the text visible. Five stories could no longer find the bytes that they spoil. One found a real fault: a damaged replica set aside commands whose dictionary the group had, and the ledger got 734 writes twice.

We first made a dictionary essential to a re-seed, like a tenant's row. A review showed that one which is lost everywhere then kept a whole empty region from serving. A re-seed now leaves a note, and seeks it.

**What is worse than before.** A write is unreadable if every copy of its dictionary is gone. That takes twelve damaged copies, or a last disk with a ruined store and a sound Raft log after both regions have lost all others.

## What each change gained

600,000 orders on one cell a region, and then 6,250 overwrites a second for two minutes, as `scripts/bytes` does it. One run each.

| | `0f001dc3` | With dictionaries |
|---|---|---|
| The load: seconds; CPU seconds of all nodes | 13; 56 | 8; 26 |
| A node's store, in bytes a record | 610 | 264 |
| Bytes that a node writes for each byte overwritten | 9.4 | 3.3 |

With the store's later changes, `c5494a44` gave 268 bytes a record and 2.65 for each byte overwritten, so **the target of 2 is missed.** Two runs on slightly earlier commits gave 1.85 and 1.98, but they were starved of
processors, which probably spared them syncs.

**Reads of data that fits in memory got dearer.** These are `dba3c85c` without dictionaries and with them, three times in turn, on 32 cores that ran nothing else of ours. The host disturbed the third pair.
Each is `benchmarks/cell/run -tenants 10000 -records 400000 -seconds 4 -rate N`, in µs of server CPU.

| | Without | With | Target |
|---|---|---|---|
| A get, at 600,000 a second | 6.4, 5.7, 8.6 | 7.5, 7.9, 9.9 | 4 |
| A list of 20, at 40,000 | 51, 48, 63 | 69, 73, 85 | 50 |
| A write on all six copies, at 60,000 | 149, 147, 171 | 137, 138, 146 | 65 |

To decompress with one of 10,000 open dictionaries (`BenchmarkCachedTenants`) took 5.1 µs, five times as long as with one, which we had not expected. Touching the table's cache lines first brought that to 3.0 (`e5e13437`).
Three more things were tried in a copy and dropped. A decoder without branches was 35% slower, since each step then waits for the last. Constant shifts for the common widths, and the table inside the library's entry, were within the noise.

## How often a copy writes a document

Still three times: the Raft log, the outbox or the inbox, and the record. An undo is stored only if its write is undelivered at a checkpoint. But the three are now 460 of the 1,680 bytes that a write cost above. The rest is
keys, labels, the index, idempotency records, compaction, and the 4 KiB block that each sync writes again.

We built neither of the two ways to save a copy, which is 150 bytes, or 0.3 for each byte overwritten:

- **The record points into its run.** But a record and its entry mend each other (`TestARecordAndItsEntryOfTheOutboxMendEachOther`), and once the run is trimmed, compaction would copy the record after all.
- **The entry points to its record.** Every overwrite within the replay window would then have to read the old record and put it back in the log, in the other region too, which today reads nothing.
