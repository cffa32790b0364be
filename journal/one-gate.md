# One gate

2027-01-05

**The problem.** [Charging callers](charging-callers.md) had grown into a list of prices in six accounts, and whatever was not on the list was free. An outside attacker showed that a caller
with no token could have a region taken over, by pipelining `GET /healthz` or asking for console files in many ranges. `ListLosses` had no price. gRPC answered calls with a bad content type by itself, and
queued those answers without limit. Meanwhile honest callers met the defences: 400 Go clients were evicted from an idle node, and 6 of 16 simultaneous puts of 1 MiB were refused.

## The design

[security.md](../docs/security.md#what-a-client-can-take) has the rules. These were the choices.

- **The turn begins at the socket.** A middleware in front of the handlers would have missed the handshakes and whatever gRPC answers by itself. So the read of a socket returns only once it has a slot, and keeps
  it until the next read. The danger is that code which is not ours then blocks with the slot. We end the turn at each such place that we found in net/http, and a turn that lasts 20 ms loses its slot in any case.
- **Order, and no rates.** The old accounts let each payer earn a fifth of a core, so a busy tenant was served apart on an idle node. The one account now only says who goes first. The price is that a flood really
  uses the slots that nobody else wants, where it used to be slowed to nothing. See the table.
- **The account has no clock.** Use is forgotten as further work is charged. The server and the router read different clocks, and this lets them share it. We rejected a virtual clock with a capped debt by reasoning:
  an honest application and a hog would both sit at the cap, and would then get equal turns and not equal time.
- **A message that stalls holds only what it has sent.** Reserving a frame's announced length let four stalled clients stop a credential's large frames for 30 s. Now nothing is reserved, and a credential that is over its
  share has one large message read at a time.
- **A shed request keeps its memory for a second.** That replaces the price for being shed. The memory is the only window between a caller and other nodes.
- **Any question that names no tenant is weighed as one for every shard,** unless it is listed as cheap. The list used to be of the dear ones.

One pace is left, in `router/readqueue.go`: nothing tells the router when an answer has left for another node, so bulky answers are still spaced by their size.

## Wrong guesses

- *That slots alone keep Go's queue short.* With one thread, no slot is ever found taken, so 300 flooding goroutines each ran for their 10 ms, and a write took 430 ms until the node added threads. A turn now
  yields while it holds its slot if many goroutines are runnable, and the others then queue at the gate. The slowest of 40 writes took 40 ms.
- *That the pause came from other processes.* Halving the slots when the gate's own timer is late was built for that, and did not mend it. It stayed, since it is the only sign of a machine that is short of processors. Its gain was not told from the noise.
- *That a batch's reads could be reordered in place.* An answer finds its request by position. The load generator found 8,482 wrong answers before the change was committed, and a unit test now covers it.
- *That a tenth of a second of grace was still enough.* Strangers now have a smaller pool, all of one size, and bystanders lost their new connections. The grace now follows from the size of the pool.
- *That a gateway's stream could be charged to its address.* One token would then have a share for each address, and the honest application would be the one that holds most.
- *That this would be less code.* There are fewer rules, but about 600 more lines, because requests now wait, strangers have a pool, and timers are cancelled.
