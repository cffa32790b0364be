# 08. An older use of its idempotency key superseded a stranded write

Still open, for a key that expires while the other region has not acknowledged its first use, or is deposed.

**How it showed.** A job used one idempotency key every 80 minutes. East had let the key expire, and accepted the write as new. West had received the first use late, and still had the key.
When the second was stranded, West closed it as `superseded` by the first, and even a forced replay wrote nothing. If both uses were stranded, the replay of the first closed the second.

**The cause.** The ledger took any write with the same key and content for the same write. Each region ages its keys by its own clock.

**The fix.** The place in the log decides. A region never makes a write twice while it has the key, so a write from before an item's fork is not its retry, and two of a client's writes in one
branch are two writes. Once the item is filed, a retry is made as a new write, though the owner still has the older use of the key.

**A hole in the fix.** Only the owner asked the ledger. A region that had the older use, and was cut off from the owner, still answered the retry from it. It now refuses that retry as `owner_unreachable`.

**The second fix.** A retry that came before the deposed region was back, or after its item was discarded, still got the answer of the older use. Keys now expire by an entry of the log, `expiry`, which names a place
in each log that is over an hour old (`shard/expiry.go`). The region that receives it forgets the keys up to there. The one that wrote it answers from them until the entry is acknowledged, or it takes over.
So in a cut the owner holds the five generations that it had when the first expiry fell due, and the later ones expire as before.

**What is open.** Two kinds of key expire without the other region's word: that of a write whose delivery was never acknowledged, and those that a survivor drops while the other region is deposed, until the expiry that follows the rejoin arrives.
The other region may have such a key all the same. If the key is used again and that write is stranded, its retry can get the answer of the older use, and writes nothing. The stranded write is later listed as open, so it is not lost.
`TestARetryIsNotAnsweredFromAnOlderUseOfItsKeyWhoseDeliveryWasNotAcknowledged` shows it, and is expected to fail.

| Way out | Why it was not taken |
|---|---|
| The survivor makes such a repeat as a new write | Tried. An ordinary repeat across a takeover is then made twice |
| The survivor refuses it until the rejoin | Tried. An ordinary repeat is then refused for as long as the region is dead, and so is the retry |
| Keys expire by their age | Not built. A region that is down or idle does not age its keys, so the two still differ |
| The owner also keeps every key that it may have sent | Not built. It cannot tell a lost write from a lost acknowledgement, so a key first used as a cut begins would not expire in that cut. `TestTwoStrandedUsesOfOneKeyAreTwoWrites` requires that it does. Keeping all for a deposed region is bug 59 |

**The tests.** Those of `internal/core/expired_key_test.go`.

**What it cost.** A repeat reads the ledger's index if some item is open. Each region adds one small entry to the log of a busy shard every quarter of an hour, and a long cut holds up to twice as many keys. Neither was measured.
The entry is of a new kind, and the shard's state has new fields.
