# 72. A cut leaves a tenant that is being moved with no writer

**How it showed.** In [the check of the promises](../../test/promises/verdicts.md), a cut began while a move was on the link. Forty tenants had no writer until the heal. Nothing was lost, no answer was wrong, and the status named them.

**Cause.** The old owner stops at the move's entry, and the new owner starts when that entry arrives. Between two sites no design avoids the gap. With a witness, both regions still have a way to reach each other, and it was not used.

**Fix.** Once its peer shard has been silent for 10 s, the old owner sends its log up to the move by way of the witness (`mirror/parcel.go`). The witness decides nothing and keeps nothing.
Each parcel is a batch that the link itself might have delivered late, and the inbox judges it as any other, so no rule of ownership has changed. A receipt only tells the sender what to send next.
Parcels are sealed with a key that the receiver gave out over the link, so a witness still cannot read or forge a write.

**Holes in the first fix.** The receiver proposed every parcel, so a witness that repeated one could fill its Raft log. It now proposes only the batch that comes next. And a large parcel was sent again every 2 s,
on the way that both leases depend on in a cut. It now gets time for its size. `parcel_test.go` shows both.

**What was rejected.** The witness could record either that the tenant arrived or that it was taken back. But it may restart at any moment. It would then have to learn its own decision again from the shards, and every move would wait for it.
And "arrived" is of no use without the entries before the move, which hold the tenant's last writes.

**What still waited.** A parcel went only between the two leaders that had last met. That is [bug 110](110-a-move-in-a-cut-needed-its-leaders.md).

**Tests.** `TestATenantThatACutCaughtInTransitGetsAWriter` and `TestTheWitnessPassesOnTheLogUpToAMoveAndCannotReadOrChangeIt` in `test/stories`, and `TestTheWitnessFinishesAMoveThatACutCaught` in `test/faults`.
`TestATimeoutNeverForcesAMove` demanded that the tenant have no writer beside a witness. It now makes the same demands of two sites.

**Cost.** Sealed writes pass through the third site in that case. The witness must be allowed to connect to the nodes, which it never needed before. There is one more topic on the wire.

**Found by** an independent reader's check of the promises, on real processes.
