# A moment that a replica holds

2027-01-08

**The problem.** A backup [read a tenant's pages and then applied the log](backups-from-outside.md). That held the tenant in memory, and needed the log from the first page to the last.
With 9 million records under writes, backup and verify each took 6 GB and failed after four minutes, since the log had been trimmed. One such tenant failed the whole backup.
The change feed needs the same thing, a tenant as it was after one write, for a consumer that has only a cursor.

| Option | Verdict |
|---|---|
| Follow the log while the pages are read, and merge the two on the client's disk | On paper. It still fails if the log is trimmed faster than it is read, and the feed has no client of ours |
| Pages that leave out the records written since | On paper. It holds nothing, and ends right, but shows a state that the tenant never had |
| Keep undos for as long as a reader needs them | On paper. Every write would pay, on every replica |
| The store's snapshot, as a re-seed takes it | It keeps the memtables of that moment, up to 640 MiB, past their checkpoint |
| **A view of the files, and a copy of that tenant's unsaved changes** | Chosen (`shard/moments.go`). The files never change, so the writer pays nothing |

We had turned a held snapshot down because it is lost with its node and holds back compaction. Both are still true, so a moment is only a favour. A node drops one that has not been read for 30 s, and
the oldest when deleted files that readers keep open pass a quarter of the free disk. The reader then begins again. The copies share an eighth of the memory, half of it for tenants' own tokens, so no tenant can stop a backup.
A moment is named by the token of its write. So a takeover that strands the write ends it, and any replica in either region can go on if the tenant has not been written since.
A page has up to 4 MiB, so the usual tenant is one page and nothing is held.

**Beginning again** would leave half a tenant in a stream. A marker line would have kept backups right, but every reader of an export would have had to learn it. So a large tenant waits in a temporary file until it is whole,
compressed. That costs its room once more, and also means that a stalled pipe holds nothing on a node.

**Verify** takes a moment in each region, milliseconds apart, and reads the log between them at once. It then compares 16 bytes for each record, so the documents do not cross the link.
**Restore** goes in slices of 8 MiB. A tenant with a quota gets a first pass that only frees room.

**Speed.** One reader is bound by a round trip and one core for each page. So the first page names keys from the store's index, which cut the rest into parts, and six are read and compressed at a time.

One run of `NODES=1 BYTES=100 FOR=70 benchmarks/growth/run archive`: 20 million small documents on one node of four cores a region, 15,000 writes a second, and logs kept for 5 s.

| | Seconds | Records a second | The command's CPU | Its memory |
|---|---|---|---|---|
| Backup | 37 | 540,000 | 48 s | 81 MiB |
| Verify; the writes ended 15 s before it did | 38 | 520,000 | 32 s | 50 MiB |

Write p99 was 7.6 ms meanwhile, and nothing was missed. We had aimed at a million records a second. The command used 1.3 of its eight cores, so the limit is probably in the node, which we have not profiled.
The run was stopped during its restore. A restore of 200,000 orders took 194 MiB, and none larger has been measured. Nor have the gains of reading six parts at a time, or of importing four commits of a tenant side by side (`39725d9c`).

**Not done.** A tenant whose node restarts more often than it takes to read fails after eight attempts. A second replica could hold the same moment if it were taken at an index of the Raft log.

That was tried with one node of three, killed and started about once a second, and a tenant of 600,000 records that was being written and took 2 s to read. All six backups, two for each node, ended within 3 s.
Presumably a new attempt begins while that node is down, and so goes to another. A region whose nodes all restart so often was not tried.
