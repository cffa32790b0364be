# 118. The witness noted a move after it had told the other region the former seats

**How it showed.** By reading, and then in the witness's own rules. West, on old disks, asks the witness where East's directory has sat, and lets in a founding on empty disks that has all those seats. If East is the survivor, and first tells the witness of a move just after that answer, the witness noted it. East would then grant its own lease beside the re-seed.

**Cause.** The witness's answer was true only at the moment when it was given ([bug 26](26-a-region-was-founded-twice.md)).

**Fix.** From when a region asks as one that waits until it asks as one that is confirmed, the witness notes no new seats of the other region, and grants nothing to a directory that has left the noted ones (`hearMove` in `witness/boot.go`). By then it has read which founding counts.

**Tests.** `TestNoMoveIsNotedWhileTheOtherRegionActsOnTheFormerSeats` in `witness`, and `TestTheWitnessServesNoMoveThatItFirstHearsOfWhileWestWaits` in `internal/core`.

**Cost.** A region that moved while the witness was out of reach gets no lease from it while the other region waits to be confirmed. The link, or `vouch region`, ends that.
