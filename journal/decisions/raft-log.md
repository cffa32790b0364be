# The Raft log: in Pebble, or on its own

2027-01-04

> Partly superseded by [The store](the-store.md): Pebble is gone, though the separate log stays. A damaged log is now handled as in [Repair never destroys](repair-never-destroys.md).

**The problem.** With the log in Pebble, a payload goes into Pebble's own log three times (as a Raft
entry, a record and an outbox entry), and the Raft entry is then flushed and compacted only to be deleted.

We built both. In `54bd80a` the log is keys in the store, and a sync is a sync of Pebble's log. In
`7fcf8af`, which removed that, all groups append to checksummed segments that are written over when
they are retired; Pebble has no log, and state machines apply again after a crash.

`go test ./internal/core/raft/replica -run - -bench Writes/6000 -benchtime 180000x`: three nodes in one process,
on the real disk, 6,000 writes a second of 500 bytes for 30 s. The two versions ran at the same time, three
times, on a 32-core machine with a load average of 130. So the waits compare the two, and say nothing else.

| For one copy of one write | In Pebble | On its own |
|---|---|---|
| Bytes written | 3,688; 3,757; 3,891 | 1,880; 1,881; 1,881 |
| CPU, us | 70; 74; 91 | 66; 71; 80 |
| Wait at p50, ms | 10.8; 9.1; 5.7 | 7.7; 6.6; 5.1 |
| Wait at p99, ms | 926; 81; 74 | 178; 61; 59 |

Half the bytes is the clear gain. CPU fell by only 5 to 13%, less than we had guessed. Waits are not
always better: of two short runs one after the other, each version won one, and in the one pair that
finished at 20,000 a second p99 was 262 ms in Pebble and 524 ms on its own.

## What it costs

- A restart applies again whatever Pebble had not flushed.
- An older state has an older roster, and would wait for a dead voter that was removed long ago. Copies
  report the last roster that they know to be *committed*, and sync that knowledge.
- One group with no quorum would pin the oldest segment for all. Its unapplied entries are written again.
- Without a log, Pebble's quick way of ingesting a snapshot is not durable, and its other way holds up
  every write until a flush. We flush first, off the loop, while the copy is frozen. (Later [the memtable went too](no-memtable.md).)

Damage needed no code of its own. The log is read up to its first bad record, and what is left is an
[old disk](old-and-empty-disks.md), which every start assumes anyway.
