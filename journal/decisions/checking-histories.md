# Checking a history when writes can be taken back

2027-01-04

**The problem.** The usual method hands every call to a linearizability checker. That does not fit. Reads
here may be stale, so they are not linearizable. An acknowledged write may be stranded, so the writes are not
either. And an outcome that stays unknown leaves a search open to the end of the history.

**What we do instead.** The system publishes its own order, in the logs and the ledger. So the checker need
not find an order, only test one: a trunk for each tenant, and a branch for each run of stranded or lost
writes. The logs are not trusted for this. Each entry must be matched to a request that was not refused, each
acknowledgement to an entry, and the final records to a replay of the trunk. Every put has a unique document,
which makes the matching exact; deletes have none, so unacknowledged ones are matched by counting.

Porcupine is left with what is promised to be linearizable: surviving writes and failed preconditions. Its
model lets a refusal stand anywhere between two of the writes that it is given, so any subset of a legal
history is legal, and a violation can be shrunk by dropping calls. In the unit test 205 shrink to 2.
Its search could explode, and [one pass has replaced it](../findings/strict-checks-of-records.md#two-seeds-of-25bedfdd).

Events are the public protobuf messages, so the simulator and the HTTP recorder share one checker and one
workload. Reading and judging 41,982 calls took 2.0 s.

**P2 from outside.** A client cannot tell an answer decided too late from one that travelled slowly. So the
rule is about when a request was *sent*: after any acknowledgement under a higher epoch. A lease check that is
missing only after the commit is therefore for the simulator to find, or shows as a `both` write stranded.

**Where the checker was wrong.** Each time it was too strict, and the documents decided.

- It held a region to P4 during a cut in which an operator had ordered its takeover.
- It wanted a loss window for old disks that lack only what never crossed the link. Nothing can detect that
  until the token is presented, and the design says so.
- It took `stranded` as final. A takeover that later loses to a rival said it in good faith, and the write lives.
- It gave each branch one epoch. A region that takes over and then loses to its rival has a branch of two.
