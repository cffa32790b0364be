# 100. A rotation of a name that the region lacks is not called provisional

**How it showed.** In [the check of the promises](../../test/promises/verdicts.md), East had been founded a second time. A credential was made at one founding, and rotated with a `PUT` at the other. The answer was 200, without `provisional`,
and nodes of East honoured the old secret until the two met. A plain cut shows the same, if the name is made in one region and rotated in the other.

**Cause.** One request both makes and rotates a credential. A directory that lacked the name saw nothing to end, so it did not wait for the other region, and its answer was that of a rotation which both regions have.

**Fix.** Every `PUT` is provisional until the other region has recorded all that this one knows of the name, and honours no other secret of it (`agrees` in `directory/credential_lease.go`).

**Tests.** `TestARotationOfANameThatTheRegionLacksIsProvisional` and `TestOfTwoPutsInACutOnlyTheOneThatPrevailsBecomesFinal`, in `test/stories`.

**Cost.** Making a credential waits for a round trip over the link, or for up to a second. In a cut a name that is truly new is called provisional too, since the region cannot tell.

**Found by** an independent reader's check of the promises, on real processes.
