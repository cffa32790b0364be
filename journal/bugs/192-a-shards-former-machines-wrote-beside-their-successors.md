# 192. A shard's former machines wrote beside their successors

**How it showed.** Two or three of a shard's machines were cut off, and their nodes were started on others, on empty disks. The directory stayed up. The former machines then reached it, and wrote for as long as they did not reach the rest.
With three replaced, they wrote under epoch 1 while West wrote under 2. With two, they gave out the same epoch and `seq` as their successors, and those writes were in no ledger and no loss window.

**Cause.** The controller refused them as namesakes, but any node gave them a share of the lease. Neither a re-seed nor a shard's own epoch bump is fenced by anything else.

**Fix.** A node gives no share to a machine whose name its map has at another address. For the length of the longest lease after an address has changed, no emptied shard is re-seeded, and none that lost entries writes (`lease/readdressed.go`).

**Tests.** `internal/core/replaced_machines_test.go`.

**Cost.** A node at a new address has no lease until the directory has recorded that. A shard whose machines were replaced waits about 5 s longer. The bulletin has a new field.

**Still open.** If the successors are down when the former machines return, the directory takes those for the members again. They then write until they reach the other region. `TestFormerMachinesDoNotWriteOnceTheirSuccessorsAreDown` shows it.
Two remedies were weighed, and neither was built. A process could stop on finding its name at another address, but after a restart it would look like a node that has moved. An epoch bump for every change of address would make a plain move during a cut need an operator.
A fix would have the directory record, for each shard, that it has begun anew.

Nor does the fix stop three former machines that reach West from taking turns with their successors as its peer shard. Each turn is a re-seed, and lists a loss. Stop one set, as the runbook says of two nodes with one name.

**Found by** an independent tester of the fix of bug 174, on real processes.
