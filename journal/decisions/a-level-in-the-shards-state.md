# A level in the shard's state

2027-01-09

## The problem

No release had ever rolled. [Feature levels](feature-levels.md) existed, but only as a question that a request could ask of its node, and nothing asked it.
Release 0.4.0 changes what commands do: the checksum, force, and creations. Nodes learn of a new level at different moments, and a start applies old
commands again, so a replica cannot ask its node which rules hold.

## The options

| Option | For | Against |
|---|---|---|
| A flag on every command, as `after_second_release` is | Nothing in the state | A leader that has just started knows no level, and would go back to the old rules. An entry with no command gets a mixture of rules. Three more bytes on every write, for ever |
| A command of its own that raises the level | Plain | A kind of command, and somebody who must remember to propose it, on every shard and after every re-seed |
| **The level is in the state, and any command may announce a higher one** | It never falls, covers entries with no command, and costs nothing once it is reached. A reader knows which rules the next command will meet | An idle shard changes at its next tick, and not at once |

The last was chosen, by argument. Below level 4 neither field is written, so the bytes are those of 0.3.0.

The two regions' shards change at different entries. So where both must give a log's entry the same effect, the entry says which.

## How we know

- `TestEarlierReleasesLogsApplyAsTheyDid` records the Raft logs of 0.3.0's own stories, and demands the same bytes after each entry.
- `test/upgrade` and `test/faults/upgrade_test.go` run 0.3.0's binary beside this tree's: under load with no failed request, and through a cut and a takeover under the checker.
- The simulator's seeds from 10,000,000,000,000 upgrade a cluster amid its faults. The first 60 passed.

## What we got wrong

We expected the rolling test to pass once it demanded "no alarm", since no request had ever failed in it. It found
[three alarms that any planned restart raised](../bugs/1561-every-start-raised-link-down.md).
