# 192. A shard's former machines wrote beside their successors

**The last fix.** [A lease is given to a history](../decisions/a-lease-is-given-to-a-history.md). Former machines are in a retired history, whatever their addresses and disks, and get no grant. `directory/former.go` and the wait for a voter's disk are gone, with the stops and the alarm that they caused. Four marked tests pass unchanged. That of the alarm became `TestAShardGoesOnThoughOneOfItsNodesCannotReachTheDirectorysLeader`. That also covers what this page ends by calling not covered. `TestFormerMachinesThatCannotKnowOfTheirSuccessorsDoNotWrite` has them lose their saved maps, or be added at their addresses, and passes with no further change.
So do `TestOneSetOfMachinesAtTheSameAddressesWritesThoughTheCalendarsAreWrong` and `TestTwoSetsAtTheSameAddressesCostWestOnlyTime`. A first form of the last gave each of West's messages to both machines of an address.
The former one's refusal then passed for its successor's, and `both` writes through West failed for as long as it ran. A connection reaches one machine, so the story now alternates between them.

The rest of this page is what came before.

**How it showed.** Two or three of a shard's machines were cut off, and their nodes were started on others, on empty disks. The directory stayed up. The former machines then reached it, and wrote for as long as they did not reach the rest.
With three replaced, they wrote under epoch 1 while West wrote under 2. With two, they gave out the same epoch and `seq` as their successors, and those writes were in no ledger and no loss window.

**Cause.** The controller refused them as namesakes, but any node gave them a share of the lease. Neither a re-seed nor a shard's own epoch bump is fenced by anything else.

**Fix.** A node gives no share to a machine whose name its map has at another address. For the length of the longest lease after an address has changed, no emptied shard is re-seeded, and none that lost entries writes (`lease/readdressed.go`).

**Tests.** `test/stories/copies/replaced_machines_test.go`.

**Cost.** A node at a new address has no lease until the directory has recorded that. A shard whose machines were replaced waits about 5 s longer. The bulletin has a new field.

**If the successors are down,** the directory takes the former machines for the members again, and at first they then wrote until they reached West. But each is sent the cluster map before its address is recorded, and so sees that its name has been elsewhere (`directory/former.go`).
If so have most of a shard's voters, that replica counts again only after a lossy restart. The shard then waits for its peer shard, as after a power loss. A node that has only moved sees nothing of the kind.
Three remedies were rejected. A process that stopped would look, after a restart, like one that has moved. An epoch bump for every change of address would make a move during a cut need an operator. And replicas that only compared logs again would catch up from each other, one at a time.

**If both sets reached West,** they were re-seeded in turn without end. Worse, West took over for the former machines' surrender while the successors still wrote. A shard now prefers the peer that the other region's map has on record, and takes over for no other (`mirror/hello.go`).
So the re-seed of a shard that has moved waits until the other region has its new addresses.

**Four holes in those fixes.** An independent tester found them on real processes. In each, former machines wrote under an older epoch, or gave out their successors' epoch and `seq`.

- A follower of the directory that could not reach its leader had an old map, and passed on the lease that it got from the third seat. A share now has a digest of its sender's members, and a node passes on only what it got from one with the same.
- A name that had been removed was not at another address, and got the lease. A node that is no member now gets it only if it holds no shard. To refuse all such nodes marked every read that they passed on.
- If addresses are DNS names, a successor has its predecessor's. The map now has the generation of each member's [disk](03-a-former-folder-passed-for-current.md) too, and a machine on an earlier disk is treated as one at another address.
  One that takes its name back takes a later generation than its successor's.
- Machines that were replaced in turn had heard of the replacements before their own, and so did not count them. A voter now also counts as replaced if the map has it on a disk that this node has not heard.

The tests are in `replaced_machines_test.go` and `same_address_test.go`.

**Their cost.** A node that is no member has no lease until it has given up its replicas. A shard that lost entries while its region kept the lease waits out what is left of that, about 3 s. A former machine that takes its name back compares logs as an old disk does.
A member, a share, and the requests for a share, for a session and for a peer shard have new fields.

**Two more holes,** found in the same way.

- Successors at the same addresses, on copies of the disks, went on before the directory had recorded them. The map still had the former disks, which so got the lease.
  A shard that lost entries now waits until the map has the disk of each voter that it hears. That costs a wait for as long as such a voter cannot reach the directory's leader.
- A former machine that was sent the map as it started looked for the shard's voters in its checkpoint, which a young shard lacks. It now goes by its log.

The tests are `TestSuccessorsAtTheSameAddressesWaitUntilTheirDisksAreRecorded` and `TestFormerMachinesThatHearTheDirectoryAsTheyStartDoNotWrite`.

**A stop that the fixes caused.** One machine came back from repair after a spare had stood in, and another voter had rebooted or moved meanwhile. The map cannot tell that from a replacement,
so the returning replica forced a lossy restart. A healthy shard listed a loss, and in a cut stopped until the heal. A tester found this on real processes.
The replica still notes the fork at once. But it withdraws it if, before it has compared logs, every other voter answers with proof, from the address and disk that the map has (`withdrawFork` in `replica/rival.go`).
A former machine is not on record until it has taken its name back, and then has no proof until it has caught up. The test is `TestAMachineReturnsFromRepairInACut`.

A replica whose shard had moved away did not wait for those answers. It asked the leader for the lossy restart within a second, so one voter that was down or slow still caused the stop. A tester found that too.
Such a replica is in no quorum, and now withdraws on the word of a majority of the voters (`TestAMachineWhoseShardHasMovedAwayReturnsWithoutOneVoter`).

Two such stops are left, and each has a test that was expected to fail. Neither loses a write.

- The replica has moved away, and for its first second reaches only the leader (`TestAMachineWhoseShardHasMovedAwayReturnsAndReachesOnlyTheLeader`). To wait for a second voter would put off the listing of a true fork too, and was not tried.
- The process ends before the voters have answered (`TestAMachineReturnsFromRepairAndRestartsBeforeTheVotersAnswer`). The log's head has the fork, but not its reason, so the next process cannot tell it from one that must be listed.

**A false alarm that they caused.** While a shard waited for a voter's disk to be recorded, the status blamed the other region, and advised a vouch that did nothing.
That wait now has its own alarm in place of that one (`TestTheStatusNamesTheWaitForAVotersDisk`).

**What that left open.** The shard does not wait for a silent voter's disk, or a machine that died just after a reboot would stop it. So a former machine keeps the lease if its successor dies
before it is recorded (`TestFormerMachinesDoNotWriteThoughASuccessorDiedUnrecorded`).

And a reboot gives a later disk. So former machines at their successors' addresses write if one or more of them reboot, and they still find each other (`TestFormerMachinesAtTheSameAddressesDoNotWriteThoughTheyHaveRebooted`).
Two remedies were weighed, and neither was built. To give the lease only to the very disk on record would make every reboot wait for the directory, and would not help once the successors are down.
To record when a disk was first used would not help against a successor that starts on a copy.

**A regression that `make audit` caught.** After `vouch disks` with a machine missing, the directory got its lease before it had recorded the new disks, so writes waited for that lease too. The wait for a changed disk is now skipped while that vouch holds.
A former machine at its successor's address that reached the directory in that moment could so write for the rest of one lease. The audit's story `vouch_disks` is the test. No tester has tried this fix.

**The status can still mislead** about the wait for a voter's disk, as a last tester found. Its alarm depends on the node hearing the other region's directory. If that is dead, or the status is asked at the node that is cut off, the advice is a vouch.
No fix was tried, for want of time. `TestTheStatusStillNamesTheWaitForAVotersDiskOnceWestIsDead` was expected to fail.

**Not covered,** by reading only. A former machine does not see where its name has been if it has lost its saved map, or if `homeport node add` gives the directory its address before it has called. It could then lead the other former machines.
At its successor's address, it also passes for the later of the two if the successor's calendar is behind its own last boot, and neither the witness nor a peer remembers it.
And two sets at the same addresses that both reach the other region disturb its stream, though it takes over for neither. Stop a node's machine before you replace it.

**Found by** an independent tester of the fix of bug 174, on real processes.
