# 66. Strangers locked everybody out

**How it showed.** 900 connections with no token each sent 6 KB of tiny frames, and then a few bytes a second. For 100 s nobody else could connect to the node or the gateway, operators included.

**The cause.** The frames counted as large messages that were half received, and an owner that has many of those is read one connection at a time. The lobby closes only strangers
that keep the node waiting, and a stranger in that queue seemed to be waiting for the node. So the pool stayed full, and nobody was let in.

**The fix.** A stranger never joins that queue (`connection.receive`). The node reads it, and so either waits for it, which counts as a stall, or finds the pool full, and closes the largest strangers.

**The test.** `TestStrangersWhoBeginLargeMessagesAreNotMadeToQueue`, in `internal/node/api`.

**What it cost.** Nothing that we know of: an honest caller shows its token before it sends a large message.

**Found by** an independent review of `cd3f5b49`.
