# 41. A write that was retried stayed open after a long cut, and was made twice

**How it showed.** A client retried its stranded write in West. East returned, filed the write and received the retry, but the link failed before West had the item. Eighty minutes later East took over. The item was open, and a forced replay made the write again.

**The cause.** Only the owner closes an item, and only the idempotency record said that it had been retried. East had let that expire.

**The fix.** Wherever an open item and its retry meet, in either order and in either region, the retry's idempotency record is kept for as long as the tenant is watched.

**The test.** `TestARetryClosesItsItemThoughItsKeyHasExpired`.

**What it cost.** One small key for each item that was retried, until the tenant's items are closed, and one more lookup for each item that is filed or judged.

**Found by** an independent review of `cd3f5b49`.
