# 192. A shard's former machines wrote beside their successors

**How it showed.** Two or three of a shard's machines were cut off, and their nodes were started on others, on empty disks. The directory stayed up. The former machines then reached it, and wrote for as long as they did not reach the rest.
With three replaced, they wrote under epoch 1 while West wrote under 2. With two, they gave out the same epoch and `seq` as their successors, and those writes were in no ledger and no loss window.

**Cause.** The controller refused them as namesakes, but any node gave them a share of the lease. Neither a re-seed nor a shard's own epoch bump is fenced by anything else.

**Fix.** A node gives no share to a machine whose name its map has at another address. For the length of the longest lease after an address has changed, no emptied shard is re-seeded, and none that lost entries writes (`lease/readdressed.go`).

**Tests.** `internal/core/replaced_machines_test.go`.

**Cost.** A node at a new address has no lease until the directory has recorded that. A shard whose machines were replaced waits about 5 s longer. The bulletin has a new field.

**If the successors are down,** the directory takes the former machines for the members again, and at first they then wrote until they reached West. But each is sent the cluster map before its address is recorded, and so sees that its name has been elsewhere (`directory/former.go`).
If so have most of a shard's voters, that replica counts again only after a lossy restart. The shard then waits for its peer shard, as after a power loss. A node that has only moved sees nothing of the kind.
Three remedies were rejected. A process that stopped would look, after a restart, like one that has moved. An epoch bump for every change of address would make a move during a cut need an operator. And replicas that only compared logs again would catch up from each other, one at a time.

**If both sets reached West,** they were re-seeded in turn without end. Worse, West took over for the former machines' surrender while the successors still wrote. A shard now prefers the peer that the other region's map has on record, and takes over for no other (`mirror/hello.go`).
So the re-seed of a shard that has moved waits until the other region has its new addresses.

**Not covered,** by reading only. A former machine does not see where its name has been if it has lost its saved map, or if `homeport node add` gives the directory its address before it has called. It could then lead the other former machines. Stop a node's machine before you replace it.

**Found by** an independent tester of the fix of bug 174, on real processes.
