# An alarm needs a cause

2027-01-10

An ordinary stale return once condemned two sound replicas, and listed a loss that had not happened. No check read the alarms, so only their effects on answers could fail a run.

## Options

| Option | Verdict |
|---|---|
| Demand no alarm at the end | It misses one that passes, as `replica_differs` does once the replica is rebuilt. And `stranded_writes` rightly stays |
| Each test lists its alarms | Some hundred lists, and none for `bench` or `record` |
| A rule of the history's checker | The simulator shares that checker, and its 30 kinds of fault would each need a cause. Not done |
| One table from alarms to kinds of fault | Chosen: `internal/alarm/cause` |

An alarm with no row is unexplained, and a test demands a row for each code. Nothing explains `replica_differs` or `shard_halted`.
A fault explains every later alarm of its kinds, with no end, since a backlog or a ledger outlasts its fault by any time. So a long run with many kinds of fault is judged on few alarms.
Faults that overlap add up: two outages at once may take a region out.

## What the first runs showed

We ran the fault tests with each cluster on two cores of a saturated machine, and began by judging every alarm at first sight.

- `only_copy` follows a power loss, when a machine returns that its region went on without. The table was wrong.
- `possible_loss` follows the restart of a region if no witness ran throughout, as its runbook says. So that is a kind of fault too.
- `no_leader` showed for 7 of 8 shards in one status, while a node with a bad link handed them over. A change of leader needs no fault, so every run could have failed by chance.
  Seven alarms say only that a process has just now not answered. They count once they have been in every status of a region for 3 s, and in five of them. All others count at first sight.
