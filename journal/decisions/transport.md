# The loop and the transport

2027-01-04

The core needs timers finer than a millisecond (batching gaps), messages that leave at once, and traffic that resumes as soon
as a cut heals. Go and TCP give none of the three by default. The figures are from a shared 32-core machine; the small
benchmarks are `go test -bench . -cpu 2 ./internal/machine/process`.

## Timers

An idle Go process sleeps in `epoll_wait`, whose timeout is in milliseconds. A timer of 200 µs rang **916 µs** late. With a
timerfd, read through the same poller, it rang **68 µs** late. The timerfd is on `CLOCK_BOOTTIME`, as leases are. It is set
only when the loop rests and no earlier alarm is pending.

## Who writes to the socket

At first each route had a goroutine that did all its writing, which batches for free and keeps TLS off the loop. But a goroutine
that the loop wakes waits on the loop's own thread unless another is idle. On a node of two cores with one compacting, none is:
a leader's append would not leave until it had finished applying.

| Two threads, one of them busy | A goroutine writes | The loop writes |
|---|---|---|
| A message leaves after | not within the 500 µs that the loop stayed busy | 5 µs |
| Idle round trip, loop to loop, TLS | 28 to 34 µs | 25 to 27 µs |

So the loop writes messages of up to 64 KiB itself, without blocking, and the goroutine takes over when the kernel has no room.
TLS cannot resume half a write, so a buffer sits beneath it; that also makes one packet of a batch, where TLS would write each
16 KiB alone. Six runs of a whole cluster could not tell the two apart: the machine's load average was 100, and write p99 ranged from
26 to 75 ms. The gain is shown only by the small benchmark. The same noise spoiled a trial of more threads than cores.

## After a cut

TCP doubles its retransmission timer all through an outage. We set `TCP_USER_TIMEOUT` to 1 s, and then start a new dial every
200 ms, since a lost SYN is not repeated for a second. Between two network namespaces, with a silent cut, no delay, no TLS and a
message every 50 ms, the first message arrived this long after the heal:

| Cut | 0.3 s | 0.7 s | 1.1 s | 1.5 s | 4 s | 8 s | 15 s | 30 s |
|---|---|---|---|---|---|---|---|---|
| One TCP connection | 372 ms | 776 | 416 | 1,651 | 2,669 | 5,218 | 11,470 | 23,184 |
| The transport | 372 ms | 577 | 176 | 164 | 114 | 92 | 129 | 174 |

Over a real link, add three and a half round trips. The worst case is a cut just short of the timeout.

Pings were turned down unmeasured: they cost packets, and a node short of CPU would lose its connections just when new handshakes
hurt most. The price is that a proxy hides a dead link from the kernel.

## Connections

One for each pair and lane, used both ways so that answers carry TCP's acknowledgements. When both ends dial at once the lower address
wins. A peer that is known by two addresses would have had its two connections displace each other for ever, so only one to the
advertised address is used to answer.

Dialling on demand was a wrong guess for the link: the first far write on a real cluster took **287 ms**, three round trips to connect
and one to write. The mirror's heartbeats now keep the lanes of far writes and log entries open. An idle connection sends nothing.

## gRPC streams against plain frames

Commit `dca4897` carries each lane in one gRPC stream, over the same connections, handshake and TLS, with fixed windows. The next commit
takes it out. Six nodes on eight cores of a quiet machine, at a tenth of the peak, three runs of six seconds each in turn:

| | CPU, µs an operation | Write p50, ms | Write p99, ms |
|---|---|---|---|
| Frames | 110 (109-126) | 3.2 (3.1-3.8) | 7.1 (6.4-8.9) |
| gRPC | 116 (109-124) | 3.4 (3.1-3.7) | 7.4 (6.5-9.2) |

We expected gRPC to lose, and it is a tie. Messages are batches already, so the cost is the packet and not its framing, and on
[one thread](waking-up.md) two more goroutines on the way cost next to nothing. Frames stay because gRPC would replace only the framing, with more
code, and because its writer is a goroutine, which a busy loop keeps waiting (above). The two were not compared at the peak or on separate machines.
