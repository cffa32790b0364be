# A process and its surroundings

2027-01-08

Situations from other systems' bug reports were tried on Homeport. These needed a decision.

## A planned stop

A leader that got SIGTERM answered its own clients and left. Writes that peers had passed to it were `unknown`.
The node now declares itself unable to lead, which the existing handover acts on at once, and waits until it has had no change to answer for 300 ms, or 8 s in all.
Nodes of other cells would still try it first, so it also sends its region a notice. To give every write an idempotency key would have hidden the fault too, but would make each one dearer. That was not built.

## File descriptors

Connections were bounded only by memory. Under a limit of 512 files, applications' pools made all three nodes of a region exit. Callers now get a fixed part of the limit.
To refuse connections beyond it would lock the operator out, so a pool that is out of files evicts as one that is out of memory does.
The first version added a surcharge of bytes to each connection. That counted some twice, and a node with 20,000 files no longer held 10,000 gRPC streams. A pool is now as full as the fuller of its two measures.
The store's part is fixed too, so one that outgrows it beside full pools can still run out.

## A region that answers only pings

With two of East's three nodes dead, the third held each write for 3 s, and the client tried a region three times before the other. That used up a gateway's 10 s, even for West's own tenants.
The client now judges each shard. It goes to the other region first if most of the replicas are silent, and takes a write back after 1.2 s in which its node has answered no other.

| Killed in East | West owned all after | Slowest write to East's tenants | To West's, through East's gateway | Failed |
|---|---|---|---|---|
| Both followers | 6.1 s | 6.2 s | 0.1 s | 0 |
| The leader and a follower | 6.2 s | 6.2 s | 0.8 s | 0 |
| All three | 4.0 s | 4.0 s | 0.3 s | 0 |

Each is one run with 48 callers, on a busy machine. Callers wait no longer than the takeover, but that comes 2 s later than for a dead region.

A plain timer was not used, since it would send an overloaded node's writes to it again across the link. At first any stall marked its shard as troubled. But a healthy West holds a write
to East's tenant for as long as a broken East does, so a stall now counts only once the other region has served the call.

## Labels

A node tells a client its region in the answer to the first ping. To refuse the connection would have broken programs that list their one local gateway under `East` everywhere, as one of our own tests did.
So only the calls about one region are refused.

## Limits of memory

`prometheus/procfs`, which the binary already had, names the process's cgroups, and Go's runtime knows the quota of CPU. The first is tested on mock files. Neither has been tried in a real cgroup.
