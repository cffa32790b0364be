# Copies of running nodes, and an operator who says only what is true

## The problem

Tens of thousands of seeds passed while one partition and a scheduler gave two writers. The simulator could not have found that: to start a node ended whatever ran at its address.
Its operator knew two special cases, and once vouched falsely because nothing else led on. The rules of recovery wait for an operator in many more states, so special cases would not do.

## The operator

It shares the planner of `homeport recover`, so a wait that the command cannot end fails a seed. Each step lists what it assumes, and the simulator judges that by what it did to the machines.

An operator who is always there hides waits that should have ended by themselves. So `operator_need.go` says, from the faults alone, whether any word may be needed. If none may, none is given.
During the first faults the operator is *patient*, and orders no takeover. With copies it is *eager*: it takes any step at any moment, and stops a region if that makes the step true.

Copies come last in a run, with random numbers of their own. Had they been one more kind of fault, every seed that is kept would have lost the faults that it failed on.

## What it found

| Code | Seeds from 3,000,000,000 | Failed | Of which |
|---|---|---|---|
| Before any rule, `c7a08abf` | 200 | 27 | 10 honoured a revoked secret, and 14 never came to rest |
| With rule 4 and the fix of bug 230, `47827a31` | 200 | 20 | **3 had two writers**, one for over 110 writes. 16 never came to rest |
| With rules 1 to 4 but for shards' confirmations, `475ae73d` | 900 | 3 | 2 never came to rest, and 1 was the checker's mistake |

- [Bug 230](../bugs/230-a-copy-reported-a-revocation-for-its-original.md): a copy reported a revocation for its original.
- [Bug 231](../bugs/231-running-nodes-never-found-their-directory-again.md): running nodes never found their directory again.
- [Bug 232](../bugs/232-originals-listed-no-loss-for-their-copies-writes.md): originals listed no loss for what their copies had written.
- [Bug 233](../bugs/233-a-leader-that-copies-had-elected-stayed-in-office.md): a leader that copies had elected stayed in office.
- The planner had no word for a deposed region that a running witness held up (seed 3000001179).

## Wrong guesses

- **The first copies killed their originals,** and seeds failed only because requests went unanswered. The first operator was also so prompt that it powered the originals off before they could write beside anyone. One in four now takes up to a minute to look.
- **"No `seq` is ever acknowledged twice" is too strict.** A leader that is cut off appends for as long as its lease lasts. If its successors' disks are lost, it cannot tell whether those entries were acknowledged, so it keeps them, and a retry gets their `seq`. The checker allows that within a lease.
- **"A `both` write that one region kept is at least in the ledger" is too.** A replica is erased in favour of a later history, and only its records are filed. If that history's machines are powered off before they have refilled it, a delete or an overwritten put is gone, and is listed as a possible loss. The check now needs both regions to have kept the write.
- **The standing word was given in runs that restored old disks.** It now means that no loss is listed, so there it is simply false. The operator takes it back before a restore.

## What is not tried

Copies of the witness, and copies on damaged disks. Lag is not judged against a region that has forgotten writes in a run with copies.
