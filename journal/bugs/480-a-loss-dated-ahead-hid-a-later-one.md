# 480. A loss that was dated ahead hid a later one

**How it showed.** East lost power while its calendars were a month ahead. The possible loss was cleared, and the calendars were put right.
East then went on from copies of its disks, which were lost along with West's, and the originals were recovered. The copies' writes were gone, and no loss was listed for East's log.

**Cause.** A shard lists no loss for a lapse if an earlier one reaches as far, and it judges that by their dates.

**Fix.** A cleared loss that ends in the future covers nothing (`LossOfLapse`). `TestAClearedLossThatIsDatedAheadHidesNoLaterOne` failed before.
An open one still does: its alarm is up and names that log, though its window is wrong. [481](481-a-lapse-dated-behind-is-not-listed.md) showed that this was too little, and no cleared loss is judged by its dates now.

**Found by** reading, after [a seed](../findings/six-seeds-with-copies.md) in which the same comparison erred the other way. The simulator's operator clears no losses, so no seed could show it.
