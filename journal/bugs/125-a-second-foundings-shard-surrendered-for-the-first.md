# 125. A second founding's shard surrendered for the first

**How it showed.** On real processes, between two sites. East had moved, and was cut off. Its founders started on empty disks, and West on old ones. At the heal West's old disks re-seeded a shard of the current East.
109 writes that were acknowledged as `both` went to the ledger. In the same seconds, two replicas of East answered `lost` for writes of West's that stayed in force.

**Cause.** A shard's hello names the founding that its *node* last heard from ([bug 26](26-a-region-was-founded-twice.md)). A node of the second founding heard from the first's directory while it still led an empty shard that had surrendered. West took that for the first East's surrender.

**Fix.** A surrender names no founding, and so is answered by no takeover, unless the shard is placed on its leader's node by a map whose directory sits where that founding does (`founding` in `mirror/hello.go`). A damaged shard is excepted, since it may be unable to move.

**Test.** `TestTheEmptyShardsOfASecondFoundingDoNotSurrenderForTheFirst`, in `test/stories`. It shows the re-seed.

**The two answers** have a cause of their own, which needs no second founding. West had taken over on old disks, and so used offsets again that East had from before. A replica called a token `lost` whenever another entry had its offset,
even if the token was of a later term than any that it had seen. It now waits for that write, and asks the token's region (`Fate` in `ownership/shard_state.go`). `TestAWriteOfALaterTermIsNotCalledLostBecauseItsOffsetIsTaken` shows such an answer.
The first run's tokens were not examined, so that this was its cause is an inference. After a false `vouch region` there is no later term, and the other region still says `lost`.

**Cost.** A re-seed waits while the surrendered shard's leader is on a node that the shard is leaving. In a cut, the token of a lost takeover is answered `not_caught_up`, and no longer `lost`.

**Found by** an independent reader's check of the promises, on real processes.
