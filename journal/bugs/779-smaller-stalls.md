# 779. Smaller stalls

Four are fixed, one stands, and one is open.

## An order for a frozen leader

**How it showed.** An order that was passed to the directory's leader just as that froze was answered after 15 s.

**Cause.** Only an order that is safe to repeat was given up when another node came to lead.

**Fix.** Any other now ends then too, with its outcome unknown. A failover or a vouch still gets all its time, since it may be acted on for some seconds.

**Test.** `TestAnOrderDoesNotWaitForALeaderThatIsReplaced`.

## A large entry looked like a stall

**How it showed.** An entry that needed over 6 s to cross raised `link_stalled`, and its shard changed leader. So did shards whose entries waited behind it.

**Fix.** The sender gives a large batch the time that it needs at 4 Mbit/s, once, and tells the receiver (`allowForSize` in `mirror/stall.go`).

**Cost.** A path that loses large packets is found that much later, if a batch of over 64 KiB is the first to meet it.

**Test.** `TestLargeEntriesOnANarrowLinkAreNoStall`.

## A shard stayed at two replicas

**Cause.** A lost replica was rebuilt only in the shard's cell, though another had room.

**Fix.** It is then rebuilt on any node that has room, and moves to its cell once that has.

**Cost.** Meanwhile the shard spans two cells, and `no_room_to_rebuild` stays.

**Test.** `TestAReplicaIsRebuiltInAnotherCellIfItsOwnHasNoRoom`.

## A slow reset never ended

**How it showed.** A tenant was written while the feed gave its records, and those took longer than the retention. The whole shard began again, every time.

**Cause.** The logs waited at that write until the records were done, and were trimmed meanwhile.

**Fix.** The logs go on. The replica that holds the tenant's moment keeps that tenant's writes with it, and gives them after the records (`shard/feed_put_off.go`). If the moment is lost, only that tenant begins again.
To hold the trimming back was simpler, but promise H8 says that a slow consumer costs no log.

**Cost.** Such writes may take half of the moments' memory, and a cursor has two more fields. A moment that is lost after its records, but before its writes, now costs a second reset.
Once that memory is full the logs wait as before. A consumer that then falls behind by the retention gets a reset, as H8 says.

**Tests.** `TestAResetEndsThoughItTakesLongerThanTheRetention` and `TestASlowResetKeepsOnlySoManyWrites`.

## A bad link stands

It stalls shards for up to two minutes if only one of nine pairs of nodes can exchange large packets. Only a trial tells such a path from a slow one. The wait ends by itself, has an alarm, and breaks no promise.

## Open

**A shard that is damaged on all three replicas can wait for `vouch damage`,** though each page is sound on one of them. Their checkpoints differ, and the older replica needs its lost page to reach the other's. The word sends the unreplicated writes to the ledger. `TestAShardWhoseEveryPageIsSoundSomewhereNeedsNoWord` is marked.

No fix has been built. [Three ways](../findings/loose-ends-repair.md) are unsafe, and by reading, two more fall short:

- Fill the older replica's hole from the newer, apply the entries, and accept that only if the running checksums then agree. That is safe. But a write counts the bytes of the record that it replaces, so they would differ whenever a write needed the page.
- Fill the newer replica's hole from the older, if no command between names a key in it. That needs a rule for each command, whose slips nothing would detect, and a busy shard writes nearly every page between two checkpoints.

**Found by** the project's own tests.
