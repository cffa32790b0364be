# 1230. One list was taken for a flood

**How it showed.** `TestAttacks/questions_for_every_shard` failed once on a crowded machine. A neighbour's list was refused as `overloaded`, during a flood of statuses under the same token. No data was at risk.

**Cause.** A credential's share shrinks when another takes what it has left free. [That had failed this test before](../findings/a-third-attacker.md#a-credentials-share-can-shrink), with a write, and accounts within 16 KiB were then given more room.
But a list reserves 16 KiB and three times its own bytes. So no list, read of many keys or snapshot ever had that room, and nor did a write beside one.

**The other credential** was the hog's. We logged the shares through the attacks on crowded cores. Five attacks after "calls that are reset at once" had closed its connections, one node was still serving single gets, which only that attack sends. They held up to 18 MiB of the 64.
A list was refused once its credential held three times what was free. The flood alone reached 1.8 times, and 2.6 beside those gets. At the 41 MiB that it held in other runs, it would be 3.5. We did not see the refusal itself again on real processes.

**Fix.** An account within 46 KiB, which is reckoned from the weight of two lists that wait for a token, may take its credential to six times what is free.

**Cost.** A credential that floods over a thousand tenants can hold six sevenths of the memory, and not three quarters. With more tenants it could already hold seven eighths.

**What did not work.**

- We guessed that charges which cannot be refused had used up the room. In 26 floods without the earlier attacks, the credential stayed far within its share.
- Raising the 16 KiB itself would let a third as many flooding tenants shut out their credential's gets and small writes.

**Tests.** `TestAListIsServedBesideItsOwnCredentialsFloodAndAnothers` failed before, with the same refusal. `TestModestTenantsLeaveRoomForAQuietOne` guards the room of small requests.

**Found by** the hostile tests, on real processes.
