# The archive

2027-01-10

Ten minutes after a bad deploy the logs were gone, and the last backup left 250 of 1,550 orders wrong or missing. Versions in the store
would touch compaction, undo, re-seeds and purges. So the archive is a consumer of the feed, and the cluster keeps nothing for it.

## Where full copies come from

| Way | Why not, or why |
|---|---|
| An ordinary backup | It may hold a write that is later stranded, and has no place in the feed |
| Fold the writes into the last copy | It spares the cluster, but rewrites everything on the archive's two cores, and copies any damage forward |
| Copy each tenant when its writes have piled up | Copies and writes of one tenant would mix in the files, and deleting old files would need a count for each tenant |
| **Generations:** read the feed again from no cursor, and end the old reading once it has reached the new copy | A generation needs no other, so `--keep` deletes whole ones. It costs reading writes twice while a copy is made |

A deleted tenant must leave within `--keep`, and a generation goes whole. So the archive reaches back six to seven sevenths of `--keep`, and not all of it.

## Files

A file a second is 86,400 a day, and one tenant is to be restored in 10 s. Blocks by a hash of the tenant could be joined without
decoding, but with 256 of them one tenant still means gigabytes of its neighbours' writes. So files are sorted by tenant, and 32 are merged
into one, up to 4 GiB. A day of the peak is then about 250 files, and one block or a few of each.

That was not enough for the busiest tenant. At the peak it makes 2,300 writes a second to its 1,500 records, and a write takes 6 µs to read
back: twenty minutes for a day. So a merged file also has a *digest* of such a tenant, which is the last version of each record. A restore reads
digests, and only the writes of the one file that has its time. Merging stops at 512 MiB of one tenant, which is about 5 s of that.
`BenchmarkReadingATenant` reads 212,000 writes in 0.4 to 0.5 s on a busy machine, nearly all of it for the 61,000 that are not merged yet. A whole day was not tried.

A bucket has no rename and no lock, so the cursors are at the end of the file that they follow from, and each file names the one before it.
That gave one rule for a kill and for damage: go on from the last sound file, and read the rest again. It applies to a hole in the middle only
if the logs reach that far. Otherwise one bad block of a merged file would cost every tenant the hours after it.

**A miss.** A lost file should cost only the times that it covers. Writes build on each other, so it costs the tenants that were written in it until
the next copy, and quiet ones until their next write or copy shows that they were not. Only a second copy of each file would do better.

## A time

A time becomes the last `seq` before the first write that is dated later. "The last write that is dated earlier" would take in the damage, if a calendar
had stepped back. But one write that is dated next year would then freeze its tenant, silently. The archive knows when each write arrived, and until when
it had not. A date outside that is replaced, and kept beside it. Two calendars, the archive's and the answering node's, must both say so.

The feed passes over the writes of a tenant that has since been deleted. Its lag moves on, and the `deleted` item may come pages later. An
archive would have taken that for a quiet tenant, and restored it without those writes. So an archive is given an `erased` item for each.

A tenant with a lost record gets no reset. If the lag waited for it, one record would stop the whole archive, so a page names such tenants instead.

## Figures, from a crowded machine

The whole peak beside an archive has **not** been run. `benchmarks/archive/run` does that on 32 cores. These are from three cores that the
six nodes shared with the archive, on a machine with a load of 100, so they show costs and not waits.

| | |
|---|---|
| A backlog of 309,527 writes of the benchmark's orders, three runs | 3.6 to 3.9 s: 80,000 a second. A write takes 12 µs of the archive, 9 of the nodes, and 224 bytes of the folder |
| A first copy of 400,000 records | 3.4 s, and 280 MiB of memory |
| A second of the peak, with one merge (`BenchmarkASecondOfThePeak`, before digests) | 175 ms of one core, nearly two thirds of it Zstandard. Half is the merge |
| A fiftieth of the peak | A lag of 1.2 s at the median, and 2.1 s at most. A tenant of 1,500 records is restored in 0.3 s |
| Reading and checking all 4,000 tenants | 7.9 s one at a time, and 6.1 s in three ranges side by side. One run each |

So the peak should take about half of one core: 0.3 to follow, and 0.1 for each of two merges.
