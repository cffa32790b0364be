# 08. An older use of its idempotency key superseded a stranded write

**How it showed.** A job used one idempotency key every 80 minutes. East had let the key expire, and accepted the write as new. West had received the first use late, and still had the key.
When the second was stranded, West closed it as `superseded` by the first, and even a forced replay wrote nothing. If both uses were stranded, the replay of the first closed the second.

**The cause.** The ledger took any write with the same key and content for the same write. Each region ages its keys by its own clock.

**The fix.** The place in the log decides. A region never makes a write twice while it has the key, so a write from before an item's fork is not its retry, and two of a client's writes in one
branch are two writes. Once the item is filed, a retry is made as a new write, though the owner still has the older use of the key.

**What is left.** A retry that arrives before the deposed region is back can still get the answer of the older use, as any repeat may for as long as a key is kept. The stranded write then stays open in the ledger, so it is not lost.
We weighed two ways to make both regions forget a key together, and built neither. Clocks cannot do it, since a region that is down or idle does not age its keys. An entry of the log can, but in a cut it does not arrive, so the owner
would have to keep every key that the other region may have until the heal, in generations of its own for each log.

**The tests.** Those of `internal/core/expired_key_test.go`.

**What it cost.** Nothing that we measured. A repeat reads the ledger's index if some item is open.
