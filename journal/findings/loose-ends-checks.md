# Loose ends of the gateway, of guards and of reads in a cut

These were known by reading, or seen once. Each was looked at again after `892b8bf3`.

## Fourteen broken promises had one cause

The story that found [bug 74](../bugs/74-a-logs-reader-is-not-told-of-a-loss.md) also broke fourteen other promises, since its checker takes the order of writes from the logs' readers.
Its saved record was judged again with one change: the six readers that got empty pages withdraw their entries, as they do when they are told `lost`. All fourteen then hold. What is left is
a takeover that was lost with its disks: a repeated key had two answers, and a provisional `stranded` was taken back. [The promises](../../docs/reference/promises.md) list both.
The same seed was played again with the fix and broke nothing, but that run lost no takeover, so `lost_mark_test.go` has the case as a story.

## A region that loses power in a cut cannot serve reads

It was proposed to serve them as `Unconfirmed`, since they are still a prefix. They can be wrong all the same. Take two histories, in both of which the link is cut:

1. East has `a=1`, loses power, and starts again.
2. East has `a=1`, and its disks are copied. It acknowledges `a=2` and shows it. Its machines are started again on the copies.

East's disks are the same in both, byte for byte, so it must answer alike. In the second, `a=1` is less than the same node has shown, and lacks a write that its owner acknowledged any time ago. Both are promised never to happen,
and `Unconfirmed` says only that there may have been a takeover. What tells the two apart is outside the disks: a machine that stayed up, the other region, or an operator. East already goes on with any one of those. The witness holds no offsets.
So the refusal stays, and `TestARegionThatRestartsDuringACutAnswersNothing` tells the second history.

## An empty guard over gRPC

A `null` condition, a guard that is sent empty, and a field that a node does not know are all refused since [bug 9](../bugs/09-guards-were-ignored.md). What is left cannot be seen by a node. A protobuf library sends nothing for
an empty string, so the request has the very bytes of an unconditional write. Only making the fields `optional` would change that, and it would change their types in every caller's program.

## A write that the generator had ended as not applied

This was [seen once](../decisions/imports-and-the-loop.md), under overload, and its record is gone. There were two explanations.

- The generator ended a write at a failed `if_absent` even when the answer said that the outcome was unknown. An earlier attempt could then be applied after the record had been deleted again. That was so,
  and `TestAnAttemptThatIsAppliedAfterItsRetryFailedIsNoGap` brings it about on real processes. It gives the complaint that was seen.
- A refusal might have lacked `outcome_unknown`. A node sets that in one place, for any job with an unanswered attempt (`finish` in `router/job.go`), and the Go client in one (`failure` in `client/call.go`). We found no way around either.
  The checker and the audit both demand that a refused write is never applied.

The first is enough to explain it. The second cannot be ruled out for that one run.

## A gateway that has served nobody knows only its seeds

That is so, and follows from two rules: a gateway has no secret, and a node shows its routes to no stranger. The gateway asks with the first token that a node accepts, so it learns of new nodes
at its first request, from any seed that answers. If none of a region's seeds is left it cannot find that region, and neither could it after a restart. No answer is wrong. [The guide](../../docs/operations/gateway.md#installing-it) now says to keep the file current.

## Overload

Four things were noted: a write may be `unavailable` where `overloaded` would be more exact, a forwarded write fails if its owner is silent for 0.8 s, a gateway that falls behind can stay there, and a takeover of a million tenants stops
the survivor for ten seconds. By reading, all are still so; they were not measured again. Each costs time and no right answer: both codes tell a caller to try again, and each refusal says whether its outcome is known.
