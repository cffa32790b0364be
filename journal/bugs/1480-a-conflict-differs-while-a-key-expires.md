# 1480. An item's conflict differs between the regions while a key expires

**How it showed.** In old seed 1010000001, at rest, East listed an open item with the conflict `key`, and West with `written`.

**Cause.** A different write had used the item's idempotency key, over an hour before. The item said `key` for as long as that write's idempotency record was stored,
and each region drops those in its own time. So the two disagreed for up to a generation, 15.5 minutes.

**Fix.** From feature level 4 the conflict ends when the key expires, which is an entry of the log. The simulator's buyers now misuse keys in old clusters too.

**Test.** `TestBothRegionsEndAKeyConflictTogether`.

**Found by** a random run of the simulator, made by a model.
