# The client owns every wait

2027-01-10

Thirteen tests on real processes showed the Python and TypeScript clients stalling, outlasting their timeouts or mixing answers up ([2330](../bugs/2330-forked-workers-got-each-others-records.md),
[2334](../bugs/2334-one-frozen-node-failed-a-busy-clients-calls.md), [2335](../bugs/2335-python-collapsed-under-a-gather-and-leaked-sockets.md), [2336](../bugs/2336-the-clients-waited-for-the-wrong-things.md)).
Most had one cause: a library queued, looked up or timed something where the client could not see it.

## Python's library

| Option | Verdict |
|---|---|
| Mend the use of httpx: a pool for each connection, shielded tasks, streamed bodies | Not built. A blocking read still cannot be ended by `close`, and a lookup cannot be given a deadline. Each fix would be written twice |
| urllib3 and aiohttp | Not built. They would be two sets of rules for silence, where the fault was that there were too many |
| h11 on sockets that never block: **chosen** | Calls were already generators that yield their steps. They now yield waits for a socket, so the transport is written once, and the two clients only wait |

It took about 500 lines. asyncio's own transports were no use: a forked child that drops one takes its socket out of the selector that it shares with its parent. Windows' default loop watches no sockets, so there each wait takes a thread.
We tested that with a loop that refuses in the same way, and not on Windows.

TypeScript keeps undici, with no limit on its pool, so that nothing queues there.

One run of `make sdk-bench` on three cores, which also carried the cluster. Each figure is the client's time over that of httpx or undici alone. [Before](clients-in-other-languages.md#what-a-call-costs), Python's were 0.98 to 1.16.

| Call | `Client` | `AsyncClient` | TypeScript |
|---|---|---|---|
| Put 5 order lines | 0.76 | 0.57 | 1.01 |
| Get them | 0.63 | 0.40 | 1.01 |
| Put 2,000 lines | 0.96 | 0.84 | 1.05 |
| Get them | 0.87 | 0.69 | 1.13 |
| A page of 100 orders | 0.89 | 0.68 | 1.12 |

## Turns

With HTTP/1.1 a request holds a socket, so some bound is needed, and whatever is held for long fills it. We weighed these on paper.

- **No bound.** A gather of 3,000 passes the usual limit of 1,024 open files.
- **A queue for each node.** Its calls must be woken and queued again whenever the client leaves the node, which it does at each `overloaded`.
- **A lane for all retries.** In a cut it fills with doomed calls, and a local read that misses once starves behind them.
- **Lanes for each region: chosen.** The node is chosen after the wait. Reads and writes are apart, and a third lane has what a cut holds: `latest`, a durability, and the kinds of request of a tenant that were last refused for want of the other region.

One run of `AsyncClient` beside the default cluster, on three cores in all. No call failed, and the process ended with 110 open files.

| Load | Result |
|---|---|
| 30,000 gathered gets | 12 s |
| 350 adds a second, and its node frozen | The slowest took 3.4 s |
| The same, and its region frozen | The slowest took 6.6 s |

The first calls that a cut holds are in the usual lanes, until one of their kind has been refused.

## A slow upload

The kernel takes up to 4 MB at once, so the last write to a socket may come many seconds before the node has the body. Python sets `TCP_NOTSENT_LOWAT`, which Node cannot, and neither sees into a proxy.
Patience that grows with the body would hold a large write at a frozen node for its whole timeout. So when patience ends and the body could still be crossing a line of 100 kB/s, the client asks the node's `/healthz` on another connection.
Behind a balancer another node may answer that, and a frozen one then holds a write for 10 s a megabyte.
