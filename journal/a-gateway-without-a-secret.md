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

- A gateway is a node's own `api` in front of the Go client, so there is one front door to defend. The contract tests run through it unchanged, but for the cut, which a local gateway goes around.
- The Go client finds nodes from the routes, and so left its gateway after 2 puts of 100. Routes now say `via_gateway`.
- A write whose caller has hung up is not tried again. Otherwise it could land ten seconds later, over a newer one.
- A certificate from `homeport certs --gateway` names no site. With a node's kind of certificate, every gateway could have joined the cluster.
- Two of the five planted bugs at first seemed to survive. Bugs that are planted side by side shared one path for the binary, so a test on real processes could run another's. Each now has its own.
