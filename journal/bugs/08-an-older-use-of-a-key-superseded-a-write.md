# 08. An older use of its idempotency key superseded a stranded write

Still open, for a retry that comes while the write is not an open item of the ledger.

**How it showed.** A job used one idempotency key every 80 minutes. East had let the key expire, and accepted the write as new. West had received the first use late, and still had the key.
When the second was stranded, West closed it as `superseded` by the first, and even a forced replay wrote nothing. If both uses were stranded, the replay of the first closed the second.

**The cause.** The ledger took any write with the same key and content for the same write. Each region ages its keys by its own clock.

**The fix.** The place in the log decides. A region never makes a write twice while it has the key, so a write from before an item's fork is not its retry, and two of a client's writes in one
branch are two writes. Once the item is filed, a retry is made as a new write, though the owner still has the older use of the key.

**A hole in the fix.** Only the owner asked the ledger. A region that had the older use, and was cut off from the owner, still answered the retry from it. It now refuses that retry as `owner_unreachable`.

**What is open.** A retry that arrives before the deposed region is back can still get the answer of the older use, and writes nothing. So can one that arrives after its item was discarded. In the first case the stranded write
is later listed as open, so it is not lost. `TestARetryBeforeTheRejoinIsNotAnsweredFromAnOlderUseOfItsKey` shows it, and is expected to fail. The survivor cannot tell that retry from a repeat of the older use.

| Way out | Why it was not taken |
|---|---|
| The survivor makes such a repeat as a new write | Tried. An ordinary repeat across a takeover is then made twice |
| The survivor refuses it until the rejoin | Tried. An ordinary repeat is then refused for as long as the region is dead, and so is the retry |
| Keys expire by their age | Not built. A region that is down or idle does not age its keys, so the two still differ |
| Keys expire by an entry of the log | Not built. In a cut that entry does not arrive, so the owner must keep until the heal every key that it may have sent, and record what it has sent. This would work, and is a change of the protocol |

**The tests.** Those of `internal/core/expired_key_test.go`.

**What it cost.** Nothing that we measured. A repeat reads the ledger's index if some item is open.
