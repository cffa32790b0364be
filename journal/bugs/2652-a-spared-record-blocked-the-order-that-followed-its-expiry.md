# 2652. A spared record blocked the order that followed its expiry

**How it showed.** A hold expired in a cut, East acknowledged an order that needed it to be gone, and East died. After the rejoin the order was `guard` for good, and the hold never expired. 0.4.0 replayed it.

**Cause.** The fix of [2302](2302-expiry-deleted-a-record-whose-time-was-put-off.md) spared every record that an open item names. A stranded expiry is undone and not filed, so the item waited for the expiry, and the expiry for the item.

**Fix.** A branch does not spare a record if its first open item to name it has the guard `if_absent`. Once that item is replayed the later ones rest on its record, so such a set is searched for again whenever an item is closed.

A closed item between ends that, since the record may then be its write's. We had missed this, and a model tester saw an extended hold expire after a client's retry.

We first thought of freeing only a version from before the fork. That would have left a hold that was both made and expired in the cut. We then freed every record that an item had found absent, which read each write's undo and freed records that nothing waited for.

**Cost.** A tenant whose items have such guards under the index's prefix expires nothing while replays outrun that search. The simulator's `checkSpared` passes over an item that follows one with that guard.

A plain put keeps no guard, so it still spares the record that it had seen expire, and needs force as in 0.4.0.

**Test.** `TestAnOrderThatFollowedAStrandedExpiryIsReplayed` and `TestAnEarlierGuardFreesNoRecordThatALaterWriteHasMade`.

**Found by** a model, testing on real processes.
