# The checker's allowances, and the simulator's operator, looked at again

Each of these was added after a seed had failed, and no kept seed needed them any more. An allowance that outlives its reason hides bugs, so each was argued afresh against the present protocol.
Sweeps were also run with all five switched off. One is gone, and four stay.

## Gone: a write that a lost takeover had stranded

The check of fences passed over an answer if the ledger had listed its write, the survivor had then lost its disks, and no ledger had listed it since (`disksLostBetween`).
The check forgets a survivor's takeovers with its disks. So that mattered only if the survivor later took over again under the same number, with the write in force.

A ledger lists a write only once its own shard has adopted the takeover's term, and a takeover is now counted from the highest term that any shard is known to have. The write cannot reach the survivor before that is known.
So the number is not used again, and if it ever is, the check should say so.

## Stays: the later rival repeats an answer, and then gives way (`yetToGiveWay`)

1. East acknowledges a write that does not cross the link, and dies. West takes over, and abandons its log.
2. West dies. East returns and takes over on a true word. The write is in its records, so it answers a retry as before.
3. West returns. Its records are the only copy of what it trimmed, so East gives way, and the write goes to the ledger.

At step 2 East sees just what it would see if West had kept its log, when the write would stand. To refuse the retry it would have to refuse the failover.
The allowance ends once West has acknowledged another write. `TestALaterRivalRepeatsAnAnswerAndThenGivesWayToAnAbandonedLog` tells the story, and seed 71000195 failed without the allowance.

## Stays: old disks bring back a first attempt (`oldDisksMayRevive`)

A leader that is cut off appends a write, and its successor acknowledges the retry. The whole region then comes back on disks from between the two, and commits the first attempt.
Those disks are exactly what a power loss at that moment would have left. Nobody can tell then whether the first attempt was acknowledged, so it must be kept. [A seed has shown this](four-loose-ends.md#a-lost-write-and-its-first-attempt).

The allowance lets one write survive for one idempotency key, and only if every known write under that key was lost, and its region's disks were rolled back after it was sent.

## Stays: a later round of the same term (`byLaterRound`)

The ledger shows only a term's number. A write that is acknowledged after a rejoin, and salvaged in a later re-seed of its shard, is listed under the number of the takeover that came before it.
That takeover did not strand it, so the fence was not broken. The check demands that the write was first sent after the rejoin, and that the round began after the answer and before any listing.
`TestOnlyALaterRoundExplainsAWriteThatIsStrandedInItsOwnTerm` has nine cases that it must refuse. It could go only if the ledger showed rounds.

## Stays: lag is judged by the whole call

A status claims that its region had the other's writes at some time during the call. A replica that is held by damage goes back to its last checkpoint, so it may have a write in the middle of a call and at neither end.
With damaged disks the check therefore also looks every 20 ms. It counts only what it has seen a replica hold, so it adds no tolerance.

## The word after a hiccup

When two machines lost power in a cut, or with the other region dead, the simulator's operator vouched twice a second for as long as anything waited. That would have hidden a wait that must end by itself, or a word that did not work.

A wait is now allowed only for a group that had a replica on both machines. For any other group this was one machine's failure. The status must ask for the word, the operator gives it once, after three seconds, and that must be enough.

A replica that has applied nothing is passed over only if another of its group has. Otherwise a group that was stuck at its very start would not have counted as waiting.

## Rules that were wider than their reasons

Each now has a story in the checker's own tests that the wider rule passed.

- An `incomplete` item may lack its key only if the region that wrote it lost its disks. The other region's loss excused it too.
- Attempts with one key count as one write from the tenant's first epoch on. That was so only if the first epoch was 1.
- The audit did not judge whether a log's reader was rightly told `lost`. It now presents every mark again at rest, and demands that answer if, and only if, the mark's write is gone. An offset alone may be refused only past the start of a listed loss.

One rule was too narrow. An `incomplete` item that lacked some of its write's operations, or had them in another order, was taken for another write, though [the API](../../docs/reference/api.md) allows it.
It is now matched with its whole write. It may lack only deletes and puts that were replaced, only after its region lost its disks, and only a forced replay may make it.

The audit knew nothing of items with `outcome_unknown`, and took them for stranded writes with a `seq` of 0. So it failed now and then, when the machine that `vouch disks` had gone on without came back with an unanswered write in its log.
It now demands that such an item is a write as it was sent, that not every attempt at it was refused, and that a listed loss names its tenant. Its load leaves those items open, so their replays are judged only by the other checker.

## The bystanders who were given a process of their own

`test/hostile` once failed on a busy machine, and [both the node and the test were changed](../decisions/strangers-and-the-nodes-own-time.md). To see whether the test's change had hidden anything, the bystanders were put back among the attackers,
under the race detector on four cores. With `calls that are reset at once`, 2 of 9 runs failed. So did one more with a single thread, in which one bystander timed its connections. Nine of those were closed, and each had taken
from 11 to 22 s between its dial and its request. Those that took up to 8.7 s were served. That is the limit of 10 s for a connection's silence, which a node must have: it cannot tell such a caller from one that never speaks.

So the old test's verdict depended on how starved its own process was. But it was also the only one with a slow caller. Every attack now has a bystander that waits a second before it sends, and is late to read.
Reading the lobby with that caller in mind found [bug 109](../bugs/109-a-slow-start-was-held-against-a-new-connection.md).
