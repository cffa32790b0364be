# 110. A move that a cut had caught was not finished if its shard changed leader

**How it showed.** In an earlier [check of the promises](../../test/promises/verdicts.md). A cut caught a move, the shard changed leader, and the tenants had no writer until the heal, though both regions reached the witness. Nothing was lost, and the status named them.

**Cause.** [The witness passes such a move on](72-a-cut-leaves-a-moving-tenant-with-no-writer.md), in sealed parcels. The sender needed the receiver's address, the key for the seal, and the key of its inbox. It had them only in memory, from the last hello of the other leader.
A new sender had none of them, and a new receiver had another address and another key.

**Fix.** None of the three depends on a leader any more (`mirror/parcel.go`).

- The seal's key derives from the receiving shard's token key, which the witness never sees, and from the losses that its restarts have listed. Every replica of both regions has those on its disk.
- The inbox key is recorded with the move. The receiver draws another when the sender restarts, and the command that confirms the sender records that (`rekeyMoves`).
- A sender that gets no receipt asks the peer shard's replicas, with an empty batch, and sends to the one that answers. So a large parcel is never sent to three nodes.

**A hole in the first fix.** The seal derived from the token key alone, so a parcel could be opened for ever. East's shard lost a move with its disks, and West shut that run out with a new inbox key. West then returned on disks with the old key,
the witness delivered the parcel, and both regions wrote the tenant. A restart on disks that may be old always lists a new loss, so it now changes the seal.
Disks from the moment when the shard formed list none. But they are confirmed only by a peer shard that lacks their first entry, and that makes them draw another inbox key.

**A sender that restarts as a whole** may be cut off after the receiver has drawn a new inbox key, and before it has heard that. So a receipt tells the key.
But that is drawn to [shut out the sender's earlier runs](27-a-shard-was-confirmed-by-a-peer-that-had-more-to-come.md), one of which could hand over a tenant that its successor writes. The receiver therefore records the history that it drew the key for, and no other uses it.

**What stands.** A sender that then also loses power in the cut has another history, and may be a copy beside the first. Whoever may have forgotten waits, so the move awaits the heal or a failover.
The status names the tenants. Between two sites [no design avoids the wait](../decisions/what-no-design-can-do.md).

**A receiver that restarts in the cut** on disks that may be old must not open parcels under its old seal, since it may have shut their sender out and forgotten that. So a search, which carries no entries, has a seal of its own, and its receipt tells the sender the new one.

**Tests.** `test/stories/moves/parcel_test.go`, and three planted bugs.

**Cost.** A new leader waits its own 10 s before it sends. The witness sees which shard a parcel is for. A hello no longer carries a key, and a move's command and record each have a new field.

**Found by** an independent reader's check of the promises, on real processes.
