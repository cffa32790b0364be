# Possible losses

2027-01-04

A region that came back on old disks lost the writes that had never crossed the link, and said that all was well. Only a lost write's token
knew. The checker had an allowance for exactly that, and the documents a sentence.

## Who can prove a disk current?

Reporting every restart of a region is easy. But then each crash or upgrade of a whole cell pages someone, who soon clears the alarm unread.
So we looked for proofs. Only the last was built; the others fell on paper.

| Evidence | Why it proves nothing |
|---|---|
| The peer shard has nothing that the disks lack | A write is acknowledged 35 ms before it arrives there, and in a cut never does. Copy the disks, write, die: the peer sees what it would see after a plain power loss |
| The lease's last renewal, kept on disk and compared with the witness's | It dates the disks to within a lease. That narrows the window, and does not close it |
| A mark of a clean stop | A copy of a cleanly stopped disk has it too. The peer might add that it has confirmed no later start, but a `vouch` lets a region write without that |
| The folder's inode or birth time | It catches `cp`, and not a block-level snapshot, which is the usual way |
| An idle shard tells its peer before it writes again | That would be a proof, at a round trip across the continent for the first write |
| **The log's position, in memory that outlives the process** | It does prove it, for as long as the machine stays up |

After each sync a node stores the log's position in a page of `/dev/shm`: one store to mapped memory, and no system call. A replica whose
log reaches that position is *intact*. An entry was on two replicas, so a loss is ruled out unless two are neither intact nor stayed up.
The same rule covers two machines of three on old disks, which the old exception did not even mention.

A reboot of two machines of a cell still raises the alarm, and must: nothing that is left can tell it from a restore.

Three things would have made the proof false. A disk that is put back after a backup has run in its place may pass the position, so an unproved disk
gets a new random name. A node that dies again before it has caught up would vouch for its old disk, so the watermark is armed only once every replica
is ready and that is synced. And a current log beside an older store drops entries as it opens. The first two were in the design; we found the
third on reading the finished code, and a test then showed it losing writes in silence.
There were two more: [a node that has run elsewhere meanwhile](../bugs/03-a-former-folder-passed-for-current.md), and [containers that share a path](../bugs/04-containers-shared-a-watermark.md).

The proof assumes that the data was not meanwhile run on other machines. Going back to two or all of the old machines after that, without a reboot, is caught only if the
other region heard from the new ones, which it has unless they were vouched for in a cut. Going back to one of them is always caught.

## Where the list lives

The obvious place was an entry of the log, like a re-seed's loss window. But a restarted shard often cannot append one: it is deposed, or about to be
re-seeded, and the entry could then be stranded, or lost with the next disks. Clearing would also have needed an owner. So the list is a set of
at most 16 records a shard that only advance, and the two leaders merge their sets through their hellos. That works in a cut and through a re-seed, and adds nothing to a heartbeat.
A re-seed's certain losses join the same list, since they raised no alarm either.

## The window

It begins at the last entry on the disks, which in a quiet shard may be days old. But the peer shard holds a lag mark: the log had got no further than
this, at that instant. Sent back in a hello and converted as lag is, it gives a start on the same clock as the end. In the test, with a shard that had been quiet for a
minute, the window was 3.9 s long.

Where the two times come from different machines and are out of order, we give the start as unknown. Swapping them would have looked better and been false.

## What the checker found

It now demands a listed window for the log of every lost write. 500 fresh seeds, which lost 1,284 writes with a region's disks, passed at the first
try. Our own test failed instead, twice: every simulated process starts with a calendar that is wrong by up to 1,000 hours.
