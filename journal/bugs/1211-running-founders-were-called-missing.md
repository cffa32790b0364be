# 1211. Running founders were called missing

**How it showed.** A region on empty disks lacked one founder. Any node but the first three named every other founder in `founders_missing`, though those ran.

**Cause.** Only the directory's first seats asked who is up.

**Fix.** A node without a seat asks the seats. It names those that are silent, and the founders that the others wait for (`directory/unseated.go`).

**Cost.** A field in the seats' answers. If all three seats are down, it names only them.

**Test.** `TestANodeWithNoSeatNamesOnlyTheFounderThatIsMissing`.

**Found by** a model, as a lead, which the story confirmed.
