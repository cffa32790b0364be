# 2346. Repeated names stalled an indexed shard

**How it showed.** A tenant had 8 indexes of 4 paths of 512 names. One commit of 4 MiB, whose documents repeated the paths' first name, held the shard for over a minute.

**Cause.** The picker had a node and a result for every name of every path, 16,000 in all. Each repetition of a name voided all the results below it, and each document cleared them all.
Those nodes also took 56 bytes for each byte of a definition, and a shard kept 64 parsed sets outside any account. That is one half of bug 2348.

**Fix.** A picker keeps each path as one string, and has one result for each path. A member of a document costs at most one comparison for each of the 32 paths.
A shard keeps parsed sets for 16 KiB of definitions in all. Merges, adds and conditions were read for the same mistake: they mark a repeated name once, and go no further.

**Cost.** None that was measured.

**Test.** `TestAPickerHasOneResultForEachPathHoweverDeep`.

**Found by** a model, testing on real processes.
