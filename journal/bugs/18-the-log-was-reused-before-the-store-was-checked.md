# 18. A node that had met damage wrote over its Raft log, which had the last copy of another value

**How it showed.** A record that had not crossed the link was damaged in all three stores, and whole in the Raft logs. Every node met and repaired other damage, so
it had been warned. It went on writing over the old files of its log, and by the time that anyone read the record it was gone.

**The cause.** The log was kept only for damage that had been found, and only as far as a budget that was meant for followers. Finding some damage did not start a search for more.

**The fix.** Two rules:

- A read that fails in a file that was thought sound has the whole store scrubbed, in every shard (`segments/scrub.go`). The scrub gets a turn even while compaction is behind.
- No file of the log is written over or deleted while any replica on the node is unchecked, or has damage for which the log has yet to be searched (`holdsLog` in `replica/rebuild.go`).
  That covers the scrub after every start, and spare files too. The log is still trimmed, so this takes no memory: the search reads whatever files there are.

At first the files were let go once less than an eighth of the disk was free. A node that was that full still took writes, and lost the record as before (`TestALogIsKeptOnADiskThatIsNearlyFull`). Now clients' writes are refused first.
The files go only if the disk fills further, as a follower's can, until a thirty-second of it is free, or 512 MiB on a large one. A node whose disk fills up stops, and then repairs nothing.

**The tests** are `TestDamageInOneShardHasTheOthersScrubbedBeforeTheLogIsReused` and `TestALogIsKeptUntilTheStoreHasBeenScrubbed`.

Two random faults had been softened because of this bug, and are now as strict as the rule allows. The simulator counts any log as a record's last sound copy, and restarts its node if that is running. `TestRandomDamage` has a node read
some other damaged value, and so find the one that matters by itself. Neither goes back to damage that nothing has read on a running node: its log may turn over at any moment, and only reading the whole store before each reuse would prevent that.

**What it cost.** For about half a minute for each GiB of the store, after a start and after new damage, the log takes new files in place of old ones. It grows by all that is written meanwhile, and its syncs
are as slow as on a new node. A second start within that time replays those files too. On a disk that is nearly full, writes may be refused as `disk_full` until the scrub ends.

**Found by** an independent review of `cd3f5b49`.
