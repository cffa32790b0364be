# One gate

2027-01-05

> Partly superseded by [A flood queues behind itself](a-flood-queues-behind-itself.md): a window between nodes replaced the last pace.

**The problem.** [Charging callers](charging-callers.md) had grown into a list of prices in six accounts, and whatever was not on the list was free. An outside attacker showed that a caller
with no token could have a region taken over, by pipelining `GET /healthz` or asking for console files in many ranges. `ListLosses` had no price. gRPC answered calls with a bad content type by itself, and
queued those answers without limit. Meanwhile honest callers met the defences: 400 Go clients were evicted from an idle node, and 6 of 16 simultaneous puts of 1 MiB were refused.

## The design

[security.md](../../docs/operations/security.md#what-a-client-can-take) has the rules. These were the choices.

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

One pace is left, in `router/readqueue.go`: nothing tells the router when an answer has left for another node, so bulky answers are still spaced by their size. (A [window](a-flood-queues-behind-itself.md) has since replaced it.)

## What was measured

All of this ran on six cores of a 32-core machine that had a load of 35 to 100 from other work, so trust only the large ratios.

`taskset -c 0-5 go test -v ./test/hostile` has eight nodes and the attackers share those cores. One run each:

| | Before | After |
|---|---|---|
| 400 Go clients; a pool of 600 HTTP connections | 440 connections closed; 125 broken | None |
| 16 puts of 1 MiB; four commits of 4 MiB | 6 refused; 2 refused | None refused |
| Batches of small puts beside four stalled frames | No answer in 15 s | 20 batches in 0.14 s |
| 250 clients beside 1,000 strangers | 157 closed | None |
| Pipelined probes | Every bystander but the monitor is refused, and the region is taken over | None is refused. The neighbour's write has a p50 of 18 ms |
| Console ranges; `ListLosses`; scrapes left unread | Bystanders are refused | None is. 4, 24 and 4 ms |
| Large lists | The neighbour's write has a p50 of 20 ms | 2 ms |
| Pings; routes; large commits; commits of tiny operations | 12, 5, 37 and 7 ms | **129, 100, 111 and 60 ms** |

The last row is the price of having no rates: four flooded nodes then want all six cores. With only one node flooded by 300 connections of pings, writes there took 2 to 40 ms.
Under the pings the slowest requests take seconds, both before and after. The attack also puts gigabytes in the kernel's socket buffers, and we did not find out which is the cause. ([It was the test.](../findings/what-got-past-the-gate.md#the-slow-neighbour)) No node passed 487 MiB in any run.

Bad content types and long waits do not fill a node within the three seconds of an attack, so each has a test of its own. 100,000 answered requests kept 33 MB before, and under 2 now.

A quiet connection takes 19 KB over HTTP, 26 over gRPC and 30 over frames, without TLS, measured on 200 of each. We did not open 10,000.

The main job, with 4,000 tenants of 40 records, by `scripts/pinned 0-5 FILE --scale S`:

| Server CPU an operation, µs | Before | After |
|---|---|---|
| The peak at a scale of 0.12, four runs in turn | 49.0, 50.5, 46.4, 61.9 | 53.1, 46.9, 54.9, 53.8 |
| One tenant with 45% of the load, at 0.25 | 31.2, with a write p99 of 20 ms | 37.8, and 24 ms |
| 250,000 reads a second, which is too many | 18.6 | 15.6 |

A change of under a tenth could not be told from this noise. In a profile the gate took 0.6% of the nodes' time. The busy tenant's slow writes at full size did not show at this scale, before or after.

## Wrong guesses

- *That slots alone keep Go's queue short.* With one thread, no slot is ever found taken, so 300 flooding goroutines each ran for their 10 ms, and a write took 430 ms until the node added threads. A turn now
  yields while it holds its slot if many goroutines are runnable, and the others then queue at the gate. The slowest of 40 writes took 40 ms.
- *That the pause came from other processes.* Halving the slots when the gate's own timer is late was built for that, and did not mend it. It stayed, since it is the only sign of a machine that is short of processors. Its gain was not told from the noise, and it was [later removed](../findings/what-got-past-the-gate.md#the-slow-neighbour).
- *That the neighbour was slow because the node had lowered its number of threads.* We gave it all of them whenever callers kept every one busy. Writes under routes, large commits and tiny operations went from 100, 111 and 60 ms
  to 81, 97 and 46, which is within the noise, so it was not kept.
- *That the router's runs of reads could end after a millisecond.* On a slow machine that made one read to a run, and the simulator's recovery test missed reads. A run may now work for as long as the last one waited.
- *That a batch's reads could be reordered in place.* An answer finds its request by position. The load generator found 8,482 wrong answers before the change was committed, and a unit test now covers it.
- *That a tenth of a second of grace was still enough.* Strangers now have a smaller pool, all of one size, and bystanders lost their new connections. The grace now follows from the size of the pool.
- *That a gateway's stream could be charged to its address.* One token would then have a share for each address, and the honest application would be the one that holds most.
- *That this would be less code.* There are fewer rules, but about 700 more lines, because requests now wait, strangers have a pool, and timers are cancelled.
