# Passes over many connections

2027-01-10

**The problem.** [Plain HTTP missed its targets](../findings/plain-http-and-gateways.md), and its profile was flat. On a crowded machine a get at a node took 42 µs, of which the kernel had 10, TLS 2 and the store 4.
So the limit was about 16: one read, one write, two records of TLS and a lookup. The rest was paid because each request travelled alone: a wake-up, a read that found nothing, two turns at the gate,
three deadlines, a timer, maps of headers, and dozens of functions that the kernel had pushed out of the cache since the last request.

## The design

A busy connection joins a **poller** ([lean/poller.go](../../internal/node/api/lean/poller.go)): one goroutine with an epoll set inside Go's. A **pass** reads up to 32 requests, translates them, answers the reads
at once, submits the rest as one batch, and writes the answers. To the node it looks like a stream of the Go client.

- **A poller has one token.** It waits at the gate under that credential, so a flood queues behind itself as before. Within it, the connection that was served longest ago goes first.
- **It refuses nothing and waits for nobody.** It consumes no byte until it has the answer. Anything unusual goes back to the connection's own goroutine, which has the timeouts and the refusals.
  Both use the same routes, which now read and write [a form without maps](../../internal/node/api/plain/plain.go). A test compares a poller's answers with net/http's.
- **A token has one poller until that is 70% busy,** since a pass is cheaper the more it has to do.
- **It parks in Go's poller between passes,** even if it has more to do. Go looks at the network only when a thread runs out of work.

## Results

Six nodes shared eight cores, a gateway had two and wrk six. Each figure is 2 s, with TLS unless it says otherwise, and wrk checks only an answer's status. The builds ran in turn, three times: `lab/beside` of `6a015d97`.
That commit also has other changes since `af4c072f`. The third column is the same commit with no pollers, and ran on other cores at the same time.

| | `af4c072f` | No pollers | **Pollers** | Target |
|---|---|---|---|---|
| Gets at a node, 64 connections, thousands a second | 25, 29, 29 | 33, 31, 31 | 85, 84, 123 | 2 x: met |
| The node's CPU for each, µs | 114, 90, 92 | 84, 86, 87 | 34, 33, 27 | |
| Puts at the leader, 1,024 connections, with their handshakes | 14, 15, 15 | | 41, 38, 40 | 1.5 x: met |
| With 64 connections | 19, 21, 21 | | 19, 18, 21 | 1.5 x: **missed** |
| The same at a follower | 9.8, 11.0, 11.5 | | 12.7, 12.3, 13.3 | 1.5 x: **missed** |
| A full gateway's CPU for a get, µs | 58, 53, 42 | 51, 52, 49 | 31, 30, 32 | Half: **missed** |
| For a put | 82, 73, 74 | | 45, 44, 43 | Half: **missed** |
| For a get without TLS, as on loopback, from one node | 43, 47, 35 | | 24, 20, 19 | Half: met in one run |
| For a put, likewise | 62, 66, 55 | | 38, 36, 37 | Half: **missed** |
| At a steady 12,000 a second, likewise | 93, 87, 87 | | 86, 70, 91 | |

The two commits of the gate that were suspected, `2f4349d1` and `6588ecb4`, make no difference that shows: without them, and with no pollers, a node served 37, 29 and 35 thousand gets.

Beside etcd 3.4.23, on three crowded cores with 64 connections and one run each, a node served 64,000 gets against 6,100, and 7,100 puts against 2,100. etcd had three members, and was called through its JSON gateway.

## What stands in the way

**Puts with 64 connections wait, and do not compute.** The leader's CPU for one fell from 150 µs to 100, and each still takes 3.2 ms. With 1,024 the same node takes twice as many. We did not time the stages.

**A full gateway** spends a third of its time in the kernel, a tenth in TLS, a tenth in Go's scheduler and a sixth in the client. Nothing else is over a twentieth.
**One that is not full pays for wake-ups,** since its passes have one or two requests.

The second design attacked those. A polled socket is still in Go's own epoll set, and wakes a thread with each packet. So we gave it a new descriptor for its stay, and hid the poller's set during a pass (`lab/lent.patch`).

| | Pollers | Out of Go's set | And a nap of 0.3 ms after a short pass |
|---|---|---|---|
| Gets at a node, thousands a second; their p99, ms | 85, 84, 123; 1.5 | 110, 104, 77; 5 to 17 | |
| A full gateway's CPU for a get, µs | 31, 30, 32 | 30, 24, 26 | |
| At the steady rate | 86, 70, 91 | 56, 83, 56 | 80, 76, 57 |

It saves a gateway up to a fifth when full. But the slowest gets were several times slower, for a reason that we did not find, so it was not kept. It is the next thing to try.

## Not helped

A token with under four connections, a pool that changes tokens from request to request, a request over 4 KiB, pipelining, gRPC and macOS all take the old path.

## A wrong guess

*That a p99 of 45 to 69 ms at the steady rate came from the pollers.* It came whenever the pool of connections grew. Linux doubles a process's table of descriptors as it fills, which held up every accept for 32 ms,
and so the pool grew again. The table is now grown at the start. On four crowded cores that took the p99 from 13 and 43 ms to 4.8 and 4.7.
