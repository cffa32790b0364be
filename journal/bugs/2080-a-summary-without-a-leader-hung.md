# 2080. A summary without a leader hung for ten minutes

**How it showed.** Two of a region's three nodes were frozen, or all three disks. Every other route was refused within 25 s, but
`GET /v1/stranded/summary` gave no answer.

**Cause.** A scan has ten minutes, and spent them looking for a leader too, or waiting at a node that had stopped.

**Fix.** A node checks each scan every 5 s, and refuses it the third time that nobody is making it. Time in a queue of scans still counts as made.

A first fix still hung while a live replica declined the scan over and over, since the pauses between attempts counted as made.

**A disk that hangs in a read,** on a node that has nothing to sync, could not at first be told from a long scan. A scan now counts the keys that it reads, and is not being made if that count has stood still for 12.5 s.
It and those that queue behind it are refused within a minute. That costs one atomic addition for each key. The test is `TestAScanThatHangsInAReadIsRefusedInSeconds`.

**Tests.** `TestAScanThatNoNodeMakesIsRefusedInSeconds`, `TestAScanThatIsOnlyDeclinedIsRefusedInSeconds`.

**Found by** a model that sent every route to every live node and gateway, in five bad states of a cluster of real processes.
