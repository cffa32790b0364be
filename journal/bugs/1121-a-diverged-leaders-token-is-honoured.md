# 1121. A diverged leader's token is honoured without its write

**It stands** where two writes may have one token, as an exception in `docs/promises.md`. Otherwise it is fixed.

**How it showed.** Under 0.2.0 and in a cut, [bug 701](701-a-replica-diverged-in-a-bulk-replay.md) made a replica differ. It then led, and acknowledged eight commits that the others refused.
After the upgrade it was rebuilt, and those were filed. A read with one's token said `not_found`, where C4 demands `lost`.

**Cause.** A token names an incarnation of the log and an offset. The group has another entry at that place, in the same incarnation.

**No fix can be right for every token.** The group's entry may be a write of the same tenant, which a later leader acknowledged. 0.2.0 has then given two clients the same token, byte for byte.
C3 demands that it is honoured, and C4 that it is not. A possible loss is [now listed](1120-the-odd-replica-won-with-no-loss-listed.md), and names the shard's tenants.

**Fix.** A token is `lost` if the ledger has a write from its place that was not made again, and the group's entry is surely not the tenant's (`isDivergedToken`). The log shows that until it is trimmed, and the tenant's row until it is next written. After both, or before the write is filed, the token is still honoured.

**Cost.** While a shard lists a divergence, each read with a token also looks in the tenant's ledger.

**Rejected.** To refuse all earlier tokens of the shard would tell the writers of everything that is in force to write it again. To refuse a shared token would do that to one of them, and would refuse the very token that each read of the tenant returns until its next write.

**Tests.** `TestADivergedLeadersTokenIsRefusedIfItsPlaceIsAnotherTenants`, and `TestTheTokenOfAWriteThatOnlyADivergedLeaderMadeIsRefused`, marked.

**Found by** an independent test of the core, made by a model.
