# 118. The witness noted a move after it had told the other region the former seats

**How it showed.** By reading, and then in the witness's own rules. West, on old disks, asks the witness where East's directory has sat, and lets in a founding on empty disks that has all those seats. If East is the survivor, and first tells the witness of a move just after that answer, the witness noted it. East would then grant its own lease beside the re-seed.

**Cause.** The witness's answer was true only at the moment when it was given ([bug 26](26-a-region-was-founded-twice.md)).

**Fix.** From when a region asks as one that waits until it asks as one that is confirmed, the witness notes no new seats of the other region, and grants nothing to a directory that has left the noted ones (`hearMove` in `witness/boot.go`). By then it has read which founding counts.

That left a hole. Two directories that wait are told where each region last sat, and the witness took that only from asks that it granted. It could have noted a move without granting anything: just after its own restart, or while East was deposed.
It then let a second cluster start, and East got a lease beside that, from the witness or by taking over on a true word. Random partitions around a second founding showed the first form.
Now the witness takes those seats from every ask that it believes and whose term is current. While the other region waits, it also serves no move back to seats that it knew before.

**Tests.** `seats_test.go` in `witness`. In `internal/core`, `TestTheWitnessServesNoMoveThatItFirstHearsOfWhileWestWaits`, `TestASecondClusterWaitsForAnEastThatARestartedWitnessHasYetToServe` and `TestASecondClusterWaitsForASurvivorWhoseWordTheWitnessRecorded`.

**Cost.** A region that moved while the witness was out of reach gets no lease from it while the other region waits to be confirmed. The link, or `vouch region`, ends that.

**Found by** a developer, in reading the code.
