# A gateway without a secret

2027-01-05

**The problem.** Only the Go client could find a tenant's nodes, batch, retry and go around a dead region. Everybody else had to build that for themselves, and a caller with `curl` failed for
the six seconds of a takeover. A gateway can do it for them, if it can put many callers on one connection without being trusted to speak for any of them.
[Serving the fleet](serving-the-fleet.md) is about its speed. This page is about its rules.

## Whose request is it?

| Option | Why not |
|---|---|
| The gateway has an admin's token, and checks its callers itself | A secret on every application machine, and a second place where revocations must arrive |
| One Go client for each caller's token | With 40,000 tenants' credentials nothing is batched, and each node has 40,000 connections from each gateway |
| Each request has its own token, on a connection opened with some caller's | That caller's revocation ends the connection, and that caller's flood holds it back, for all the others |
| **Each request has its own token, on a connection that belongs to nobody** | Chosen |

The node groups a batch by token, and judges and charges each group as if it had come alone. The connection's own costs go to the strangers until it has carried a valid token, and then to its address (since [changed](one-gate.md#wrong-guesses) to the first two credentials that it shows).
So to claim to be a gateway gains an attacker nothing but one more share for each address from which they can show a valid token. The request carries the token itself, and not its hash. Nodes store the hashes, and would
otherwise be storing secrets.

The gateway still needs to know who is calling, to turn strangers away before it reads their bodies and to share its memory fairly. It asks a node once for each token (`who_am_i`), and forgets the answer when a node refuses the token.
It files each under the token's hash and not the credential's name. Under the name, the holder of a secret that had been rotated away would have had requests sent with the new one. That is now a planted bug.
Refusals are not remembered, since a credential that was made a moment ago must work. Instead at most 64 such questions are under way.

Routes need a token too. The client borrows one that has just been served. A new gateway has none, and sends its first requests to any node, which passes them on.

## Hold it, or refuse it?

A write to the other region's tenant is `owner_unreachable` both in a cut and after that region's death. The first must be refused at once (P4), and the second is worth holding for the takeover.
Neither the gateway nor a single node can tell them apart. The directory's leader can: in a cut the witness goes on hearing the other region after the link has fallen silent. That travels with the lease
to every node, and on each refusal as `link_cut`. Without a witness every silence counts as a cut, since no takeover will come by itself.

The gateway gives up only when every region that it can reach says so. A region that is cut off from the witness as well says `link_cut`, while the other is about to take it over, and that write is held.

**A wrong guess.** We thought that was enough, and the drill's shop then failed 4 and 6 of some 180 requests. The drill cuts the link and then kills East. For about a second and a half West goes on saying `link_cut`, which was true.
The gateway had been going around the cut, and so knew better: it had heard East a moment ago. Now it believes `link_cut` only if it has not heard the other region for 2 s. So in a real cut, writes are held for the first 2 s.

## The drill asked the impossible

Later a local gateway was put behind the link, so that `homeport local cut` cuts it off as it would a real one. The drill then failed once on a busy machine, and we suspected the proxy, or the longer wait for writes.
It was neither. The drill cuts the link, kills East, and heals the link only after West has taken over. Its shop used East's gateway, which in all that time could reach no living node.
So the shop was no longer served by the takeover at all. It was served by the heal, and only if the script got there within the gateway's 10 s. That took 8 to 10 s, about half of it for a `homeport status` that waits for the dead region.

| `scripts/drill`, five at once on eight cores beside 40 to 60 busy loops | Failed | With 8 s more before the heal |
|---|---|---|
| The shop's gateway is behind the cut | 3 of 12, each 10 s after East's death | 1 of 1 failed |
| The shop's gateway reaches both regions | 0 of 11 | 0 of 1 failed |

To hold writes for longer would only have moved the race. To let a local gateway around the cut once its region is dead would have made the local network kinder than any real one. So the shop now has a gateway of its own, outside both regions,
which is the network that the drill was written for. Its steps, its pauses and its demand that no request fail are the same. **An application that is cut off together with a dead region gets no answers,** and no gateway can change that.

## Callers who share a connection

We ran sixteen of the attacks of `test/hostile` against a gateway of 512 MiB. No neighbour's request failed, and the gateway never held more than 483 MiB. But a connection carries its bytes in order,
so the neighbour waited behind the attacker. The gateway now has a second set of connections, for large requests, for tenants whose last answers were large, and for those with over 1,024 requests under way.

| The neighbour's write p50, on a machine that was busy with other work | One set | Two |
|---|---|---|
| Beside a flood of small requests | 101 ms | 14, 15 ms |
| Beside a flood of 4 MiB pages, on four cores | 287 ms | 165 ms |
| Beside a flood of 1 MiB gets, on four cores | 199 ms | 127 ms |
| Beside pages that are left unread, on four cores | 130 ms | 177, 283 ms |

So floods of large answers are **not mended**: there the neighbour waits for a processor. The gateway fetches the attacker's pages, finds no room for them in the attacker's share, and drops them. It should reserve that room before it asks.

The second set also found a bug. A node refuses a large batch on a connection that has yet to carry a valid token, and on that set the first request is always large. Every large batch is now preceded by a tiny one that shows a token.

## Smaller things

- A gateway is a node's own `api` in front of the Go client, so there is one front door to defend. The contract tests run through it unchanged, but for the cut.
- The Go client finds nodes from the routes, and so left its gateway after 2 puts of 100. Routes now say `via_gateway`.
- A write whose caller has hung up is not tried again. Otherwise it could land ten seconds later, over a newer one.
- A certificate from `homeport certs --gateway` names no site. With a node's kind of certificate, every gateway could have joined the cluster.
- Two of the five planted bugs at first seemed to survive. Bugs that are planted side by side shared one path for the binary, so a test on real processes could run another's. Each now has its own.
