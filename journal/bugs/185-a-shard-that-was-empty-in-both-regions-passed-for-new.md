# 185. A shard that was empty in both regions passed for new

**How it showed.** One shard lost its disks in both regions, while the directories stayed up. Its tenants vanished with no loss listed and no alarm. A tenant that was created again got epoch 1 and `seq` 1 a second time.

**Cause.** A shard that formed from nothing listed no loss and asked for no epoch bump: either the cluster was new, or a re-seed would report it. But two such shards confirm each other, and no re-seed follows.

**Fix.** Each directory's lease record notes which of its region's shards have ever served (`lease/served.go`). If one of those goes on from nothing, it lists both its logs as lost from offset 0, and
writes only after an epoch bump (`StartsAfresh` in `shard/takeover.go`). An empty shard does not start until its node has heard the directory's leader. The note is made only after the shard has
committed its first start, so a slow or interrupted first start lists nothing. One directory that remembers is enough.

**A hole in that fix.** Nothing was listed if both directories were lost too, though other machines had kept their disks. A directory that begins from nothing now looks whether any node has a cluster map or a shard's replica.
If one does, it takes every shard for one that has served (`Refounded` in `directory/census.go`).
A tester also wiped each region in turn, the second during the re-seed, and only the second's log was listed. A shard is now noted as soon as its peer shard shows that it has entries of its log.

**Another hole.** East lost the shard, an epoch bump was agreed, and West wrote under it. West then lost the shard before the re-seed had ended. No further bump followed, so epochs fell, and
six pairs of acknowledged writes shared an epoch and a `seq`. East took the earlier bump for its own, or did not know that the shard had served, and West's verdict of a re-seed erased its need for one.
Such a shard now records that it started afresh, and counts only a bump that was proposed after its leader saw that (`noteAfresh`). A hello says what the sender's directory knows, and an empty shard waits for both answers.
An independent tester of re-seeds found this, on real processes.

**The same hole with old disks.** East's shard returned on an old copy, and West's was lost during the re-seed. East took over from its old records with no bump, since the verdict of a re-seed had erased its need for one.
Epochs fell, and 32 pairs of acknowledged writes shared an epoch and a `seq`. Epochs also fell if the two shards had not met in between, and East counted a bump that West had written under. The same tester found this.
The rule is now one for empty and old disks: a shard that may have forgotten, and goes on with a peer shard that cannot make up for that, counts only a bump from after that verdict (`bothMayHaveForgotten`).

**A death before the bump.** If a region died before that bump was agreed, the takeover stood in for it, but added only 1 or 2. That did not pass the moves that both shards had forgotten, and 30 pairs of writes shared their numbers.
Such a takeover now adds the margin of old records. A shard that is re-seeded from such records takes on their need for a bump, since it may be the one that survives. The same tester found this.

**Old disks with an open takeover.** Both shards returned on copies from while West's takeover was open. East's rejoined or was re-seeded, which erased its need for a bump, so neither saw that both had forgotten.
A death before the bump again gave a takeover with no margin, and up to 11 pairs of writes shared their numbers. Both shards now note that a takeover must add the margin, until they have raised their epochs for a bump
that they had not heard of at that verdict (`survivorMayBeOld`). To keep the need for a bump would be stricter, but two power losses look the same, and a death could then leave the shard waiting for an operator. The same tester found this.
That has a cost after a survivor's plain power loss, since the note can last until the next takeover. A tester saw that takeover answer `unavailable` to about a fifth of the repeats of keys that were a minute old, until the other region had rejoined.
The same tester showed that an earlier binary applies such a takeover differently, which is one reason why [the formats rose again](../decisions/a-new-format-for-the-fixes.md).

**At a first start.** Nothing was listed if the disks were lost between the shard's first start and the note. That takes a heartbeat, or at most the rest of a lease if its nodes cannot reach the directory.
The note is now in the shard's page of the lease record, and no write is granted until it is committed. See [A lease is given to a history](../decisions/a-lease-is-given-to-a-history.md), and `TestAShardThatLosesItsDisksJustAfterItsFirstStartListsALoss`.

**Old disks in turn, with no death.** West's shard returns on a copy from while its takeover was open, and does not meet East's. West's directory reboots, so a bump is agreed, and East's shard writes under it.
East's then returns on its own copy and rejoins, which erases its need for a bump. West's finds no such need in its peer shard, and counts the bump that East has already written under.
On real processes a tenant went from epoch 10000000000005 to 10000000000002, and stayed there, in three runs of three. A possible loss was listed. The margin above does not help, since no takeover follows.
`TestShardsThatReturnInTurnToAnOpenTakeoverPassTheEpochsOfTheTimeBetween` shows it. The same story passed with copies from after the rejoin.

The stricter rule above was tried: a shard that rejoins or is re-seeded keeps its need for a bump if its peer shard has one too, so that both wait for a new bump. The test then passes.
But the shards cannot tell this from a survivor that lost power while the other region was down. In a story of that, with no old disks, East returned and died again, in 16 ways.
West went on by itself in 15 of them without the rule, and in 5 with it. A region's death must need no operator, and that story is far likelier than old disks in both regions, so the rule was left out.
It is now fixed by [a stricter one](../decisions/forks-wait-for-a-choice.md): two shards that have both forgotten do nothing until an operator speaks, and then await a bump past that word's date.

**What is no bug.** If every disk of both regions is empty, the cluster is a new one, and no node can know otherwise. After a `vouch region` the loss is listed, but no epoch bump can be agreed. That word is false for empty disks.

**Tests.** `test/stories/olddisks/empty_shard_test.go`, and fourteen planted bugs.

**Cost.** A bit for each shard in the lease record and in two messages, and a few commits of the directory at the first start. A flag in the cluster map. A directory that loses its disks during the cluster's first start may have a loss listed, though nothing was written.
Two fields in a shard's state, two in a hello and one in a command. A start from nothing may take one more epoch bump in each region. So may a restart of a shard in both regions on unproved disks.

**Found by** an independent tester of the operator's tools, on real processes.
