# The store: Pebble, bbolt, or our own

2027-01-04

**The problem.** The peak was held only while its hot records fitted the cache. At `aaf5576` and at full size, write p99 rose from 13-17 ms to
29-36 ms with little skew, and to 500 ms with one region alone, where Pebble's gets and scans took 43% of a node's CPU. Measured alone, both bbolt
and an index over append-only segments had needed about a quarter of Pebble's CPU for a read. Neither had been tried short of memory, or through a crash.

So we put [one interface](../../internal/core/storage/engine/engine.go) beneath the layers, moved Pebble behind it, and built both. We meant to keep the library if
they were close. **We kept [our own](an-index-over-segments.md).** All three are in `225c0cc`, where `homeport node --store pebble|bolt|segments` chooses.

## What bbolt was given

It came in `2209cb2` and left in `a16b2ad`.

- A file for each replica, so that a snapshot is installed by a rename. One read transaction that all readers share.
- A checksum on each value and its key. A key counted as missing only if both its neighbours were sound.
- Small commits. A checkpoint dirties some 40 MB of scattered pages, so its first commit only queued the changes, and later ones applied 1,024 at a time.
- Pages filled to 90%, but split in the middle for idempotency records, which come in no order.
- A bound on resident memory, by unmapping 8 MiB at a time. The mappings got the record cache's memory too.
- For the simulator, a real working copy that was written back whole after each commit. It passed 20 seeds, but that does not test bbolt's own recovery.

We did not measure these one by one.

## Alone

`go test ./internal/system/btree -run '^$' -bench Shapes/orders -benchtime 1x -scale 0.2 -churn 0.15` at `225c0cc`, and likewise for each shape and for
`internal/core/engine/lsm` and `segments`. The ranges are of six runs at `5753c7e`, with all fifteen processes side by side on an otherwise idle 32-core machine, two
threads each. CPU is in µs, with no skew and no cache of records. A write includes its log entry, its idempotency record and the read of its old version.

| Shape | Engine | Get | List of 20 | Backward | Write | Bytes a write | Disk, MiB | Resident, MiB |
|---|---|---|---|---|---|---|---|---|
| 3 million orders | Pebble | 12-17 | 27-39 | 31-45 | 21-24 | 560-830 | 870 | 865 |
| | bbolt | **1.8-2.3** | **5.5-7.0** | **7.4-9.0** | 21-26 | 5,950 | 1,580 | 1,600 |
| | segments | 4.7-6.3 | 16-19 | 69-85 | **5.7-7.2** | 580 | 900 | 134 |
| The same, with 64 MiB for the store | Pebble | 18-24 | 51-72 | 51-75 | 17-22 | 520-640 | 870 | 180-220 |
| | bbolt | 21-26 | 47-54 | 48-73 | 24-30 | 5,950 | 1,580 | 500-670 |
| | segments | **4.8-6.0** | **15-18** | 68-86 | **5.8-7.3** | 580 | 900 | 134 |
| 1.2 million with 256-byte keys | Pebble | 10-12 | 20-27 | 25-32 | 40-59 | 3,400 | 900 | 760-860 |
| | bbolt | **2.3-3.2** | **7.7-11** | **9.9-12** | 27-30 | 6,830 | 1,400 | 1,420 |
| | segments | 5.6-7.3 | 15-20 | 89-113 | **8.3-17** | 820 | 700 | 770 |
| One tenant of 2 million | Pebble | 11-17 | 17-32 | 22-38 | 65-87 | 5,100 | 950 | 640-770 |
| | bbolt | **1.9-3.0** | **5.9-6.7** | **8.0-9.7** | 42-52 | 8,980 | 755 | 790 |
| | segments | 4.3-5.7 | 15-20 | 67-83 | **9.3-13** | 870 | 560 | 100 |
| 200,000 tenants of five | Pebble | 9-12 | 21-30 | 26-36 | 20-32 | 850 | 320 | 330 |
| | bbolt | **2.0-2.5** | **5.9-8.4** | **8.2-9.4** | 22-28 | 4,920 | 770 | 750 |
| | segments | 4.2-5.1 | 12-16 | 64-76 | **6.1-9.1** | 590 | 310 | 58 |

Each reopened and answered a thousand gets within 0.11 s. bbolt reads fastest by far, but only while all of it may be mapped. Our own is the slowest at listing backward.

This size flatters segments: its index fits in 64 MiB, and there is too little churn for much compaction. [Its own entry](an-index-over-segments.md#what-it-costs) has every
shape at full size. With 15 million orders and 2 GiB, one run each on a busy machine:

| | Get | List of 20 | Write | Bytes a write | Disk loaded; churned, MiB |
|---|---|---|---|---|---|
| bbolt | 8.7 | 20 | 40 | 8,745 | 4,546; 6,435 |
| segments | 5.6 | 24 | 9.8 | 1,528 | 3,420; 4,275 |
| segments, after 15 million writes and not 4.5 | 5.3 | 23 | 12.2 | 2,267 | 3,420; 4,480 |

The kernel's cache was warm in all of these. No engine was measured with more data than the machine has memory.

## On a cluster

On 6 two-core machines, one cell a region, at a quarter of the records and rates, so that each node carries what one does at full size. One run each, on
different machines and at commits up to half an hour apart, so small differences mean nothing. Write p99 and read p99 are in ms.

| Write p99; read p99; cores | bbolt | segments |
|---|---|---|
| The peak | 13.8; 7.4; 3.8 | 11.5; 5.9; 3.2 |
| No skew | 15.8; 9.2; 4.2 | 15.5; 6.4; 3.7 |
| Imports | 16.8; 7.4; 3.8 | 2,507; 7.8; 3.6, and later 13.6; 5.8; 2.5 |
| One region alone | 33.8; 10.1; 2.8 | 18.6; 8.3; 2.4 |
| And a machine dies | 901; 35; 2.7 | 578; 15; 2.1 |
| The other region returns | **Its disks filled, and it never caught up** | Lag was normal after 8.5 s |
| Disk a node, after the run with no skew | 5.8-6.1 GB | 3.8 GB |
| Resident a node, with a budget of 3.9 GiB | 4.2-4.4 GiB | 1.1-1.3 GiB |
| Written a node | 35-50 MB/s | 9 MB/s |

The first run of imports on segments missed 0.23% of its requests, where bbolt missed none. The second came after large commits had got a lane of their own, which bbolt never had.
So bbolt won that row as first measured. In the quiet half minute before the imports, write p99 on segments was 72 and 172 ms, against 8.4 on bbolt, and we have not shown why.

Our run of Pebble on bbolt's machines was not finished, so this table has no column for it.

## At full size

`benchmarks/workloads/peak-and-uniform.json` on 24 two-core machines, after the choice was made. Each row is one set of machines, on which segments ran first and the other half an hour later.
bbolt and segments are both of `a23119c`, with the cache of records in front. Pebble is `aaf5576`, so it also lacks that day's other changes.

| Write p99; read p99; cores | The peak: segments | The other | No skew: segments | The other |
|---|---|---|---|---|
| Beside Pebble | 14.8; 6.8; 13.7 | 16.8; 9.3; 16.3 | 14.6; 8.0; 15.6 | 23.9; 15.8; 21.0 |
| Beside Pebble | 17.0; 10.8; 12.9 | 15.9; 8.3; 15.7 | 16.5; 10.0; 15.0 | 22.9; 14.0; 20.7 |
| Beside bbolt | 15.2; 10.9; 13.5 | 29.2; 10.1; 15.2 | 14.3; 8.2; 15.6 | 35.3; 11.3; 17.1 |

With one region alone, segments missed nothing in six runs, with a write p99 of 15 to 24 ms. Pebble, at `daa77f1` and in one run that began just after a restart, missed 2.3%, at 326 ms.

## Why bbolt lost

1. **Damage gave wrong answers.** We flipped each bit of the low byte of every child pointer and key count in a tree of 400 records. Of 396 flips, 184 were
   detected and 50 changed no answer. 157 made a record silently vanish, and 5 brought back an old version. (We left out four that made a cycle.) Checksums on values cannot
   see a page that is skipped or stale, and bbolt has no hook for checking pages. To mend that is to fork it.
2. **It did not fit the disk.** Its files are half as large again, and never shrink. When the returning region took in its backlog, all three of its nodes reached 7.8 GB or more, and two stopped.
3. **A write costs a page,** so it wrote four times as much, and saving took 17% of a node's CPU.
4. **Its reads are fast only while they are mapped.** Within the budget, gets still took 18% of a node's CPU, most of that where a page is first touched, and unmapping took 5%.

## What we got wrong

- We expected bbolt's scattered writes to ruin the Raft log's syncs. With small commits its tail at the peak was close to that of segments.
- bbolt passed the test of conformance, with its forty random flips of a bit. Few random bits are pointers, so the test showed less than it seemed to.
  Random damage later missed an unchecked manifest in our own store too. A structure that is small must be damaged byte by byte.

## Attacking the winner

Someone who had not written it wrote [the attacks](../../internal/core/storage/segments/trial_faults_test.go): a failure at each operation on the disk in turn, with torn writes, followed by a restart
and by a power loss; seven kinds of damage, with saves and compactions over it; views that race with both; and a count of bytes and open files. They found no wrong answer in twenty
times their usual seeds (`-run Faults -effort 20`). They found one bug: a compaction that met a full disk kept its new segments, and tried again every second.
Reading the code found one claim too strong: a deleted value leaves the disk within a day, but its key may take two.
[Fourteen planted bugs](../../test/mutants/store_test.go) show that they can fail.
