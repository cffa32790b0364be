# The client: few packets, and no timer for each call

2027-01-04

**Batching.** A packet costs a small node about 75 µs, and a read far less. So each node gets one stream, and a busy stream sends a batch at most once a millisecond.
A plain gap would hold a lone caller to 1,000 calls a second, so it is skipped while the last batch had one call and nothing else is under way. The node answers a batch's reads
in one packet, and later answers ride with the next.

`BenchmarkSend` runs the client and three nodes' API in one process on two cores, with 1,000-byte answers and no store behind them:

| Calls in flight | 1 | 64 | 1,024 |
|---|---|---|---|
| Time a call | 84 µs | 20 µs | 2.2 µs |

The middle figure is the gap's price: a closed loop of 64 callers gets about one turn a millisecond. Open-loop traffic pays half a gap on average instead.

An attempt to choose the gap by measurement (0, 0.25, 1 and 2 ms, at 60,000 reads a second on loopback) showed nothing beyond the noise. The driver slept a millisecond between
bursts, and so did the batching itself. The millisecond is therefore a reasoned figure, to be settled on separate machines.

**Noticing a frozen node.** A timeout on each call cannot be short, since a token read or a log read may rightly take seconds. The client times the *node*: after 75 ms of silence it
pings, after 300 ms it chooses others, and after 500 ms it takes the calls back. Silence is counted in ticks, so a paused client does not find every node dead. At first an idle
client found a frozen *region* one node at a time, doubling its patience with each: 0.5, 1 and 2 s. Now one silent node has all the others pinged.

**Tokens.** Keeping only the newest token of a tenant hides a loss: write, be stranded, write again under the new epoch, and every read succeeds. So the client keeps one
for each epoch, and the next read asks about the older ones, once.

**Outcomes.** The last refusal is not the call's outcome. If an earlier attempt may have been applied, the error says `unknown` whatever its code. No call is sent before the stream has
answered a ping, which is how a bad token or a node frozen from the start is known to be `not_applied`.
