# 54. A node that gave up one replica lost the proof for all the others

**How it showed.** One machine was dead. Another was drained, and its process restarted just after it had given up a replica. The shards that the two shared then waited for an operator.

**Cause.** Every erasure disarmed the node's watermark, until all its replicas were ready again.

**Fix.** Erasing a replica that has moved away leaves the watermark armed (`giveUp` in `replica/erase.go`). What is left of that replica says that it has not caught up, so the proof does not cover it.

**Test.** `TestGivingUpAReplicaLeavesTheOthersTheirProof`, in `test/stories`.

**Cost.** None. A replica that is erased while it is still placed on the node disarms the watermark as before.

**Found by** an independent review of `cd3f5b49`.
