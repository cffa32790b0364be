# Reads that never wait

2027-01-10

**The problem.** A read at the peak took a follower 11 µs, where [a hot get](reads-from-one-table.md) had been taken for the usual case. It is not.
Every write reaches each follower, but only a quarter of the reads do, so a quarter of those find their record just written. And at full size the table of hot records has a twentieth of them.

On two-core machines it was worse. Once one read of a file in 16 missed the kernel's cache, every read that the table lacked was decoded again, admitted, prefetched by a task, read again and sent in a second packet.
That took 19% of a follower, though only one or two reads in a hundred needed the disk.

## The design

- **Every read is tried at once, promptly.** It takes what memory and the kernel's cache have, and ends with `ErrWouldWait` at the first thing that they lack. Only such a read goes to a task.
  So no stream waits for the disk, and nothing guesses whether it would. The 256 hits a second that look for damage still wait.
- **A run looks ahead through its misses too** ([lookahead.go](../../internal/core/shard/reads/lookahead.go)): the page, the guides, the run of keys and the tenant's dictionary. The read then uses the key, hash and page that this found.
- **A record that was just written is unpacked from the table,** with no look at the memtables. Its new form is kept only if the entry still has the same bytes.
- A hint takes no lock. A view has the gist of its state. A usual get is decoded in one pass, and a busy tenant's token is spelled once.
