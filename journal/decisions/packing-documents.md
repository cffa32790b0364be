# Compress a document once

2027-01-04

> Partly superseded by [An index over segments](an-index-over-segments.md): Pebble and the cache of records are gone. Documents are still compressed once.
> Dictionaries were later [taken out](../bugs/01-dictionaries-of-one-name.md), and came back as [one for each tenant](a-dictionary-for-each-tenant.md).

**The problem.** A node of the full-size cluster holds 15 million records, 8 GB raw, on an 8 GiB disk.
The baseline used 3.5 GB a node when 32% was loaded. In a profile of a bulk load, compaction was 48% of
a node's CPU, and half of that was compressing the same documents again.

## Tuning Pebble

A one-off run on one store, not kept: 3 million 500-byte orders loaded, then 1.2 million updates, each
with a log entry and a receipt, then as many reads. All six ran at once on a busy machine.

| Store | Loaded, MB | At the end, MB | A write: us; bytes | A read, us |
|---|---|---|---|---|
| MinLZ in 8 KiB blocks (the baseline) | 825 | 1,309 | 106; 4,636 | 15 |
| 4 KiB blocks | 896 | 1,405 | 112; 4,723 | 15 |
| Snappy | 881 | 1,395 | 112; 4,886 | 16 |
| zstd in the last level | 825 | 1,125 | 115; 4,364 | 19 |
| Compacting later | 825 | 1,317 | 93; 3,304 | 18 |
| Values in blob files | 825 | 1,627 | 79; 1,634 | 19 |

Whatever saved disk cost CPU, and the other way round. And blocks leave the Raft log, the link, the
memtables and the cache uncompressed.

## Packing at the leader

So the leader packs each document, and everything after holds those bytes. A 500-byte document needs a
dictionary. `go test ./internal/core/storage/compression -run - -bench Packing`, trained on 128 documents:

| | Orders: ratio | Pack; unpack, us | Indented prose: ratio | Pack; unpack, us |
|---|---|---|---|---|
| zstd, with 16 of the documents as its dictionary | 2.47 | 12.4; 3.4 | 3.12 | 5.3; 2.1 |
| Phrases and one Huffman code (`6dfc450`) | 2.69 | 4.6; 2.4 | 5.66 | 1.7; 0.8 |
| Phrases that choose among eight codes | 2.91 | 4.5; 2.8 | 6.90 | 1.4; 0.8 |

We would rather have used the library, and a better-trained dictionary might narrow the gap in ratio.
But its ratio is on every byte of the disk, and its packing time is on the loop. zstd still packs
documents of 4 KiB and more.

That benchmark misled us once. On small machines unpacking took 6 us, since a dictionary's tables are
never in the processor's cache there. With smaller tables, fetched ahead, `BenchmarkDecompressCold` went from
7.0 to 4.0 us (medians of five).

A dictionary rides in the first log entry that needs it, so the other region has it in time even if that
entry is stranded. Only salvage can skip entries, so salvage is sent unpacked.

## The other bytes

- **Receipts** were kept for one to two hours and looked up twice a write on every copy. They are now
  kept for 62 to 78 minutes, and a Bloom filter in memory answers for new keys.
- **The replay window** was five minutes of anything, which in a bulk load is most of the disk. It now also
  ends at a sixteenth of the disk.
- **A cache of records** sits before Pebble. It holds packed bytes: with twelve reads a write spread over
  six copies, a copy reads a record about twice between writes, and undo needs the stored form.

Two regions of three nodes, 1.5 million records, then 2,500 writes and 20,000 reads a second for 40 s. One
run each, on a busy machine; the figures are one node's.

| | Before (`cdff4eb`) | Packed, with the filter (`78c7ad6`) | With the cache (`5b3dbbb`) |
|---|---|---|---|
| Store after the load; at the end, MB | 1,106; 867 | 575; 606 | 568; 610 |
| The load: CPU, s; written, GB | 43; 4.2 | 23; 2.6 | 26; 2.7 |
| Of 20 s of traffic: all CPU, s | 15.1 | 12.8 | 14.2 |
| Compaction and flush | 1.86 | 0.53 | 1.15 |
| Receipt lookups | 0.74 | 0.08 | 0.08 |
| Reads | 1.84 | 2.60 | 2.34 |

Reads got dearer, since each now unpacks. The cache is still cold in so short a run, and its gain there
is within the noise.

## Does it fit?

With the logs trimmed, 3.75 million records took 917 MiB, so 15 million take about 3.6 GiB. The Raft
log is 0.3 GiB and the window 0.5. By arithmetic, 78 minutes of receipts at peak are 1.0 GiB, and a
20-minute cut adds 1.8 GiB, half of it before-images. That is 7.2 of the 7.5 GiB at which writes are
refused: it fits, with little to spare. A before-image could point to its own entry while that is still in
the outbox; that would tie trimming to undo, and we did not build it until [later](what-a-write-overwrote.md).
