# A stranded entry stays where it is

2027-01-04

**The problem.** A deposed region has entries past the cut. They must leave its records, reach both
ledgers exactly once, and their tokens must say `stranded` for ever, through crashes at any step and
through a second takeover in the middle.

## Options

These were weighed on paper; only the last was built.

1. **Truncate the log at the cut and append the stranded writes again, flagged.** Offsets are then
   reused, so a log reader's cursor silently points at other entries, and payloads are written twice.
2. **Send the ledger by a side channel.** That needs its own ordering, retries and exactly-once rule,
   and has no order with respect to the survivor's replays.
3. **Leave the entries at their offsets and flag the range.** The survivor's inbox carries on from
   the cut, as after any pause, and files what is flagged instead of applying it. Exactly once comes
   from the inbox, for nothing. A token's fate is a look at a short list of ranges.

The third also made the rest fall out. Each side opens a term with one entry, the ruler with its
takeover and the deposed side with its rejoin, so "the cut is open" and "still catching up" are not
states to keep: both are just whether the inbox has reached the current term.

## Everything is an entry, and every entry has an inverse

Creations, moves, takeovers and the raising of epochs are all a list of handovers, each with the
values it replaces. The owner of the unborn is a tenant with an empty name. So a rejoin is a loop
over one function, `retract`, and a rival's takeover is undone like any other entry.

The ledger's states follow the same rule. The first plan had each region work out `superseded` for
itself, by looking for the retried key. That agrees only while both still remember the key, and they
forget at different times. Now only the tenant's owner decides, and says so in its log.

## Where the starting design was changed

- **One shard can be taken over alone.** The design re-seeds by a takeover, which is a decision of
  the directory. But a shard that has found out that it lost its disks has fenced itself, so its twin
  need not wait out a lease, nor move the other shards' tenants. A shard's term is therefore the
  directory's term and a round.
- **A lease must say since when.** "Check the lease again after the commit" is not enough: a leader
  paused for the whole of a takeover and a rejoin wakes under a fresh lease, and would confirm a
  stranded write. `Holds` takes the term that the write was committed under.
- **A commit may replace at most 24 MiB.** Its undo must fit in a message, and deleting 1,000
  records of 1 MiB would make one of a gigabyte.
- **A replay compares documents, not ETags**, or the second of two stranded writes to one record
  could never be replayed without force.
