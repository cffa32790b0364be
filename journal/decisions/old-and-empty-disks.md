# Old and empty disks: one way back in, and no new identities

2027-01-04

> Partly superseded by [What needs a human](what-needs-a-human.md): fewer restarts now wait for an operator.

**The problem.** Raft is safe only if no voter forgets a vote or an acknowledged entry. A wiped disk
forgets everything, and an old one looks like any other. etcd's library then panics at best.

## What we built, and what we did not

The starting design had two ways back in: be caught up by a leader that is confirmed without you, or,
with no leader, compare logs with all the other voters. A copy that had lost something was to rejoin
under a new identity. These were weighed on paper; only the following was built.

**One way.** With three voters, or four during a move, a quorum without the suspect copy *is* all the
other voters. So every start compares with all of them, leader or not, in one round trip. The copy
adopts the highest term as if it had voted in it, and takes the best log as a floor for its votes and
for answering clients. It never needs to know whether its disk is old.

**No new identity.** The only thing that needed one was the library's record of what a follower has
matched, which never goes down. A leader now rebuilds that record when the follower's process is new.
A wiped node is then an ordinary lagging follower, and no change of members has to commit while the
group is a copy short. Every message is addressed to one life of a process, so that a late vote cannot
reach a candidate that has forgotten asking.

**Doubt.** If another voter was restarting too, both may have forgotten the same entry. The copy forces
a new term, and its votes tell the next leader to commit a `Restart` first.

## Wrong guesses, and bugs

- We rebuilt a follower's record by removing and adding it in one change. The library takes any change
  of two parts for a joint configuration, and panicked on the next. Two separate changes would shrink the
  quorum in between, so a voter that holds nothing stands in meanwhile.
- A copy that was killed before it had its first entry or a placement knew of nobody, and ignored those
  who knew of it. The group never elected a leader.
- A copy that had compared logs with a founder that was then wiped founded the group again underneath
  its running Raft. The run with any number of lost disks found that.
- Three old disks of a shard that had since moved elected a leader, which sent itself over the real one.
- **Comparing is not enough once a loss has happened.** A disk from the forgotten history can have the
  higher term and the longer log, under indexes that have been used again. Forty random runs did not
  show it; we saw it by reasoning, and two tests fail without the mend. A copy that lacks a committed `Restart` is now erased.

## Can the tests fail?

We removed ten rules, one at a time. Eight were caught: answering before the sync, the floor on votes,
the floor on answering, hearing from all voters, adopting the term, the lineage check, flushing before
the log is cut, and carrying unapplied entries forward. Two were not, and now have tests of their own:
giving no vote in the adopted term, and waiting for a voter whose promotion is only in a log.

## Limits

- With one voter gone for good, a second that restarts waits for `vouch`, even if its disk is fine. [Since narrowed](what-needs-a-human.md) to a reboot.
- After two disks are lost at once, an entry of an older term that the survivor held uncommitted is
  applied before the `Restart`, at a position that a lost write may have had.
- Placements of more than three voters would need all of them up for any one to restart.
