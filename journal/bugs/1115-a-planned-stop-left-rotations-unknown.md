# 1115. A planned stop left rotations unknown

**How it showed.** The directory's leader got SIGTERM. Rotations under way ended unknown, with the old secret ended and the new one never shown. The next were told to mend a link that was sound.

**Cause.** The node handed the directory over while it still waited for the changes to reach every node. Its successor refused changes in the moment before its lease's keeper had begun.

**Fix.** A change of credentials holds the lead as a large write does in [1052](1052-the-owners-planned-stop-cut-a-large-write.md), and later ones wait for the next leader. That one holds them for up to 2 s, until it can speak for its region.

**Cost.** A new leader needs 6 s to acknowledge a rotation, so a stop can take that much longer. A change that waits behind it for 4 s is refused, with nothing applied.

**Test.** `TestAPlannedStopOfTheDirectorysLeaderFailsNoRotation`.

**Found by** an independent test of the clients, made by a model.
