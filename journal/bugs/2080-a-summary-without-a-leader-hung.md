# 2080. A summary without a leader hung for ten minutes

**How it showed.** Two of a region's three nodes were frozen, or all three disks. Every other route was refused within 25 s, but
`GET /v1/stranded/summary` gave no answer.

**Cause.** A scan has ten minutes, and spent them looking for a leader too, or waiting at a node that had stopped.

**Fix.** A node checks each scan every 5 s, and refuses it the third time that nobody is making it. Time in a queue of scans still counts as made.

**Test.** `TestAScanThatNoNodeMakesIsRefusedInSeconds`.

**Found by** a model that sent every route to every live node and gateway, in five bad states of a cluster of real processes.
