# 779. Smaller stalls

One of five is fixed.

**How it showed.** An order that was passed to the directory's leader just as that froze was answered after 15 s.

**Cause.** Only an order that is safe to repeat was given up when another node came to lead.

**Fix.** Any other now ends then too, with its outcome unknown. A failover or a vouch still gets all its time, since it may be acted on for some seconds.

**Test.** `TestAnOrderDoesNotWaitForALeaderThatIsReplaced`.

**Still open,** with no marked test.

- A shard that is damaged on all three replicas can wait for `vouch damage`, though each page is sound on one of them.
- A bad link stalls shards for up to two minutes, and an entry that needs over 6 s to cross looks like a stall.
- A feed starts a shard again whenever one tenant's records take longer than the retention.
- A shard stays at two replicas although another cell has room.

**Found by** the project's own tests.
