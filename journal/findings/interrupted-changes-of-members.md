# Interrupted changes of members

2027-01-04

**The problem.** A shard could be left without a leader if its leader was lost while a replica was being added.
[The simulator](bugs-found-by-simulation.md#a-floor-that-no-candidate-could-reach) had found two such cases, each was mended by an exception in the
comparing of logs, and three more were listed as narrow, by reasoning. Written as stories, all three failed at once. Thinking of their mirror image,
a replica that is being *removed*, gave two more that nobody had listed. Those need only one machine to die.

All five have one cause. A roster takes effect at each replica when it hears of the commit, so for a moment they disagree about who votes.
One that does not think itself a voter never campaigns, and if its log is the longest it blocks all who do.

| Option | |
|---|---|
| More exceptions to the floor | It does nothing where nobody has restarted, and with two voters it could lose a write |
| Let the newcomer campaign | Raft would run on a roster that may yet be overwritten |
| Let a voter fetch the newcomer's log | Safe, we think, but a second way for entries to travel |
| **A replica takes only committed entries until it knows that it votes** | Chosen. Its log is then never the longest, and the earlier exception was deleted. It costs a few entries sent twice |

Only the last was built. Removal needed two more rules: a replica learns from any peer's report that a roster in its log is committed, and one
that was removed erases itself only when most voters know. `replica/membership_change.go` has all three, and its test has the stories.

## A leader that was long gone

Seed 2012825, on `aaf5576`: a replica was dropped from its group while it followed `east-2`. That node handed over, and stayed up. When the group wanted
the replica back, the new leader offered it a snapshot, which it refused for `east-2`'s sake, for ever. Idle groups send nothing, so nothing ever
contradicted it. Heartbeats for idle groups would mend that, at a cost for every shard. Instead a replica that refuses a snapshot or a vote
for its leader's sake now asks that leader whether it still leads.

## A doubt that no term could settle

A sweep with more shards and more lost disks left a shard without a leader for good. Three voters had come back on disks from before a move, and the replica that the move
had added came back on a later one. Its requests for votes carried its doubt, of a later term than theirs. Their leader may not lead until it has committed a Restart of at
least that term, and nothing raised its term, since it never writes to a stranger. Now only a voter's doubt counts. A voter that tells of one and then dies did the same
harm, so a leader that owes a later term also moves on to it. The story then showed a third: the stranger had the longest log and was elected, by voters
whose Restart it lacked. It now erases itself on hearing of that Restart.

## A leader that could commit nothing

A change of timing made `TestAnOrderThatIsHeldUpInItsRegionIsNotCarriedOutLater` fail: a takeover was carried out 15 s after it had been answered `unknown`.
It holds up whichever connections are used within 5 ms, so what it tested depended on timing. With the one for entries stuck and pulses
still arriving, a leader kept its followers however long it committed nothing. [Roll calls](../decisions/lag-as-a-proof.md#a-roll-call-in-place-of-a-lease) now go by
that connection, and a peer that leaves them unanswered for 3 s counts as down.

## A payload that passed for a record

Segments of the log are written over, and their checksums were seeded with the segment's number. A test filled a document with records for a later
segment, and a restart replayed one. Each segment now has a random salt in its first record. Zeroing a file before its reuse would do too, but would
double what the log writes.

## When damage takes the news of a commit

2027-01-05. Two of 8,000 simulated runs with damaged logs ended with a group that could elect nobody. In both, the longest log belonged to a newcomer that had lost the record which said
that its promotion was committed. In seed 1020001396 the others knew, but the newcomer did not believe them, since it had also lost the commit of a later Restart and so took their history for another.
It now believes a replica whose last Restart is anywhere in its own log. In seed 1020006400 no replica knew. But the newcomer's log had the next change of members too, and a leader proposes
that only once the last is committed, so the log itself is the proof.
