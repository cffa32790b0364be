# What a write overwrote

2027-01-04

> Partly superseded by [Counting a tenant's size](counting-a-tenants-size.md): the third way below was given up, since quotas need every write to read what it replaces.

**The problem.** A stranded write must be undone, and the ledger must show what it replaced. So every write read its old
record, on three copies, and stored it until the other region had the write. Those *before-images* were half of what a cut adds
to the disk, and reading them was the largest cost of applying a write: in one profile, 25 of the 47 s spent applying, a bulk load included.

## Three ways to keep them

1. **Copy every one** (last in 5e77b19).
2. **Refer to the outbox** (7e09bc4). In a cut, the old record was usually written during that cut, so its document is in the
   outbox already. A stored record names its entry anyway, so a reference is the record without its document.
3. **Also put off reading** (0639a03, kept). With the link up, an undo is dead a tenth of a second after it is made. So it waits in
   memory. A record that is only on disk is not read: it cannot change there before the next checkpoint, and whatever still waits
   is read and stored just before that. Any command may carry how far the other region has got, which only the ten-second tick used to.

[The benchmark of a cut](draining-a-backlog.md#the-benchmark) at a quarter of a node, on 9ea4277 with each part switched off. Three runs, side by side on a busy machine.
An event's CPU includes the two reads that come with it.

| | µs an event at the peak | Disk at the heal, MB | Most in the drain | At its end |
|---|---|---|---|---|
| Kept | 34.6, 33.6, 31.8 | 1,343 to 1,350 | 1,491 to 1,498 | 1,440 to 1,445 |
| Read at once | 38.1, 38.0, 33.5 | 1,342 to 1,350 | 1,496 to 1,505 | 1,433 to 1,435 |
| Copies, no references | 34.9, 33.8, 31.8 | 1,478 to 1,481 | 1,546 to 1,550 | 1,231 to 1,244 |

The cut begins at 1,075 MB, so references take a third off what it adds. They save less at the worst moment, and give the disk back later,
because of their price: an entry may be delivered while one that refers to it is not. The outbox is therefore trimmed only behind what an
undo may still refer to. Had references no limit, the whole cut would stay until the drain ended, so they reach back 65,536 entries at most.

Putting off the read won each round, by 5 to 12%, though the ranges overlap. It gains nothing in a cut or a drain, when every undo is needed.
And a salvaged write that had been delivered now seldom knows what it overwrote; it used to for up to ten seconds.

## Fetching from the survivor

The other side of the trade-off keeps nothing, and has a deposed region ask the survivor for each record that it touched. We did not build it.

- The survivor has been writing those records since the takeover. The ledger's `before`, and the check that a replay makes, need them
  as they were *at the cut*. So the survivor would keep before-images instead, just when it carries both regions' clients.
- A record from the survivor's present does not belong to any prefix of the tenant's order that the deposed region has. It could show nothing until its
  inbox had passed every record fetched.
- The undo would need the link, and a survivor that stays the same throughout. Today it is one shard's own work, and survives a second takeover.

All that it could still save is the reads of a cut, and the smaller part of the 270 MB that the cut adds: the rest is the outbox and the receipts.

## What could go wrong

Three planted bugs cover the new rules: trimming an entry that is referred to, and making a checkpoint or a snapshot without the undos that wait.
Copies store an undo at different moments. At first each went by the floor of that moment, so one could keep a reference where another kept a copy,
and we argued that this never shows, since records and ledger come out the same. **That was wrong**, and a review found it. A step of a rejoin ends
by the bytes it has read, those of followed references included. So copies could need different numbers of steps, and the leader would rejoin and take
writes that a follower, still undoing, refused. The simulator never undoes a megabyte. An undo now goes by the floor at its write, and is the same on
every copy (`TestReplicasUndoAlikeWheneverTheyMadeCheckpoints`).
