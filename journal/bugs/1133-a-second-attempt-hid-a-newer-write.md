# 1133. A second attempt hid a newer write

**How it showed.** One takeover stranded the writes a and b of a record. The next stranded a new write x, and then the retry of a. An operator replayed x and that retry. Then b replayed without force, though x was newer.

**Cause.** Since the fix of 995, b may follow the replay of either attempt at a. But what that replay replaced was judged only from the second branch, where x came earlier and so did not count.

The marks of adds and merges had the same flaw. They keep only the latest replay, and of a write with two places nobody can say whether it is the latest. There a stranded replay was enough, with no retry.

**Fix.** A replay says what it replaced for each earlier attempt that it closes, as seen from that attempt's branch. It takes a mark's place only if it follows from all its places, and is left out only if it follows from none. Otherwise the mark lists it.

**Cost.** A replay reads the other items that it closes. One that is listed counts towards a mark's 33 edits.

**Test.** `TestTheReplayOfASecondAttemptHidesNoNewerWrite`, and `TestNoMixOfRetriesAndReplaysHidesANewerWrite`. Without the fix, 16 of the latter's 1,500 stories failed.

**Found by** a review of the fix of 995, and that property test, both made by a model.
