# Loose ends about moves and rival takeovers

[The check of the promises](../../test/promises/verdicts.md) saw three things after rival takeovers on true words, or a takeover that was lost with its disks.
The design allows that the loser's writes go to the ledger, and demands that the system says so. Two of the three follow from that. The third, a read without its mark, did not, and is [bug 111](../bugs/111-a-shard-that-had-missed-a-takeover-passed-for-confirmed.md).

Both arguments begin alike. East acknowledges a write that does not cross the link, and stops. West takes over, on a true word. Then either East stays down, or West stops, East is told to take over, and wins.
West sees the same in both runs, so it gives the same answers in both. In the first run it must serve. In the second its history is given up, and East's write is in force.

## A repeated idempotency key got a second answer

West has never seen the key, so it cannot tell the repeat from a new write, nor give the first answer. To refuse it, West would have to refuse every write with a key until East is back, and a takeover would be of no use.
So it makes the write, with a token of its own. That is the answer which the promises describe for the repeat of a stranded write, and in the first run it is final.

What can be promised holds in the second run too. The key is in the final order once. West's write is in the ledger, closed as `superseded`, and its token is answered `stranded`. Every later repeat, in either region, gets the answer of the write that is in force.

## An ETag was refused that was current in the end

The ETag is that of East's write. West cannot accept it: it lacks the record that the ETag stands for, and in the first run the condition is false for good.
It could put off its answer, since the ETag names an entry past the fork. But then no client of a stranded write would learn, for the whole outage, that it must read the record again. And that would mend nothing else:
West may also refuse an older ETag because a write of its own has replaced the record, and that write is undone as well. A refusal changes nothing, so the client that reads again and retries is right in both runs.

## If the takeover is lost with its disks

Then West's history is given up as in the second run, and [no design avoids that](../decisions/one-write-one-fate.md#a-stranded-write-that-came-back). Its writes are in no ledger unless the disks return, and a possible loss is listed for their tenants.

## How the operator is told

Of two rivals, at least one took over without the witness's vote, and it has an alarm until they meet. That alarm spoke only of a false word. It now also says that the other region may have taken over on a true one, and that the loser's answers are then undone.
`TestOnlyTheLosersAnswersAreUndoneAndTheOperatorIsTold`, in `test/stories`, tells the second run.

## A failure that both regions have lost

The checker lets a move that had `failed` be carried out later, if both regions have lost disks since it was ordered. Say both return on disks from when it was running. Those are the very disks of a run in which both lost power at that moment,
and nobody was told of a failure. No region can tell the two runs apart, and in the second an accepted move is to be finished. To cancel every order after such a restart would only turn the doubt round: a move that was `done` would then fail.
The operation then shows its new outcome, and a possible loss is listed that names the tenants.
