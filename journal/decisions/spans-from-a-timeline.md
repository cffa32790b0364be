# Spans from a timeline

2027-01-10

**The problem.** A write that took 1.3 s left no id, span or log line. The core may read no calendar and start no goroutine, and requests that are not sampled must cost no more.

| Option | Why not |
|---|---|
| Each node sends its own spans, through `machine.Machine` | The spans of one request would rest on several calendars, and a slow request that was not sampled would have only its first node's stages |
| OpenTelemetry's middleware for HTTP and gRPC | It makes a context and a span for every request, and sees neither the frames of the Go client nor any stage |
| **A job notes its stages, and they return with the answer** | Chosen. The other two were not built |

A job keeps only its current stage, and any past one of over 50 ms unless it is traced. So a usual one allocates nothing, and reads the clock twice more. The process that the request entered makes the spans
afterwards, on one goroutine behind a bounded queue. Another node's stages are centred in the time that it took to ask that node.

- **An id is random.** A counter would tell each tenant how busy the others are.
- **0.3.0 refuses fields that it does not know.** So a server says in its first batch that it takes the id and the `traceparent`, and nodes tell each other nothing new until an upgrade is finished.
- **A traced read is admitted,** and not answered at once, but only at a node that has a collector. Many applications sample whether or not Homeport exports.

**The cost.** `568747d0` and its parent ran in turn on crowded cores, with a `traceparent` that was not sampled. The difference is within the noise.

| CPU for each, µs | Before | After |
|---|---|---|
| An HTTP get at a node | 32.7, 30.1, 32.2 | 33.1, 30.9, 31.7 |
| A put | 111, 108, 114 | 104, 110, 99 |
| A get at a gateway | 36.3, 35.7, 36.5 | 36.4, 38.6, 34.6 |

**Not done.** `tracestate` is dropped. A request that is refused on its token has an id and no span. A stream's wait at the gate is in no span or line.
