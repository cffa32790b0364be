# Charging callers

2027-01-04

> Partly superseded by [One gate](one-gate.md): one account replaced the prices and the six accounts of time.

**The problem.** [The gates](shedding-load.md) counted requests, and a request can cost a microsecond or 24 MiB. They also took any queue that stood for
100 ms, or for 500 ms in front of Raft, for an overload. So one token could kill a region, and the burst after a takeover was refused.

We wrote the attacks first: `go test -v ./test/hostile`. Nodes have 512 MiB. A neighbour in the attacker's shard and an operator each make one attempt a request.
One run each, on a machine with a load of 50 to 80 on 32 cores, so trust the large ratios only. "Before" had empty caches, which flatters it, and we ended a node that passed 3 GB.

| Attack | Before | After, at 7b9c37f: the neighbour's write p50 and p99; the largest node |
|---|---|---|
| None | | 0.9, 5 ms; 406 MiB |
| Reflection with an 8 MB host, unread | 770 MiB | 1.3, 29 ms; 492 |
| gRPC messages half sent | 847 MiB | 1.2, 39 ms; 489 |
| Lists of 4 MiB; the same under the neighbour's token | 3 GB; 3 GB | 1.8, 36 ms; 494. 2.9, 39 ms; 494 |
| Gets of 1 MiB | 3 GB | 2.5, 48 ms; 494 |
| Streams, unary calls or HTTP pages left unread | 3 GB each | 1.0, 30 ms at worst; 499 |
| Routes; questions for every shard | The operator is refused | 1.1, 49 ms at worst; 490 |
| Commits of 3 MiB; the same across the link | Write p50 499 and 427 ms, and the operator fails | 1.7, 83 ms; 528. 2.1, 52 ms; 545 |
| Commits of 1,000 tiny operations | 2,013 MiB | 1.1, 35 ms; 550 |
| Commits that read 24 MiB and fail | Write p50 280 ms | 1.1, 7 ms; 544 |
| Padded gets that wait; 4,096 lists that wait | 3 GB; 1,614 MiB | 0.9, 15 ms at worst; 545 |
| 2,000 connections with endless headers; uploads half sent | Withstood | 1.0, 24 ms; 487. A *new* connection waits up to 4 s, where it waited 0.7 |

Medians hardly move. The p99 is still up to eighteen times the quiet one, and we did not find out how much of that is the attackers' own use of the machine.

## The design

[security.md](../../docs/operations/security.md#what-a-client-can-take) has the rules. These were the choices.

- **Shares of memory.** An equal part for each holder needs their number, and a fixed part for each tenant needs a number that nobody knows. We took the dynamic
  threshold of shared-buffer switches: a payer may hold a multiple of what is still free. It needs no state beyond a counter.
- **Two cells a payer.** With the gates' one hash of 4,096, ten of 40,000 tenants would have been taken for each hog.
- **Reserve, then settle.** Reserving a whole page for every list would allow six lists at once. So a request reserves what is usual, and only a tenant that has shown itself heavy is checked against the worst.
- **Time is measured, not estimated,** where that can be done: reads are timed one by one. A tenant that is slow through no fault of its own is only moved to a lane that is usually empty.
- **Connections are closed, not refused.** gRPC buffers whole messages without asking, so we count its DATA frames from beneath it.
- **A burst is told from an overload** by whether the queue still grows after 2 s. One fixed patience would keep every answer of an overload late. Serving the newest first
  makes the oldest of a burst wait longest, and after a takeover those have already waited 7 s. Both were reasoned about and not built.

## Wrong guesses

- *That bounding memory bounds work.* A request that the leader sheds frees its memory at once for the next. Questions for every shard still took the neighbour's p50 to 99 ms, and large
  commits to 109. So being shed has a price now, and so has a survey.
- *That closing the oldest stranger spares the newcomer.* Twice we paced the listener instead, and twice the test lost a bystander's connection: a flood fills 64 MiB in milliseconds, and
  whoever came just before it is the oldest. Only an explicit second of grace mended it, at the price in the table's last row. [It has since been shortened.](decoding-and-waiting.md#strangers)
- *That the test measured memory.* It passed at 424 MiB with empty caches. With full ones a quiet node had 542 MiB, and 743 under large commits, most of the rise in C's allocator.
  One arena and a fixed threshold for mapping gave 664 in one run. Two arenas, smaller caches on small budgets and a greater weight for large writes gave 586. The test now fills the caches first.
- *That a tenant can pay afterwards for what its commits read.* Mostly it can, but the first window of them comes before any is paid for. On a busy machine a leader once lost its followers
  under that attack, and with them an operator's request. A tenant's commits under way may now be able to read 48 MiB at most. That allows an importer two large commits at once; its cost was not measured.
- *That any document would do.* A megabyte of `x` compresses to nothing, and the failing commits then hurt nobody.
- *That an overload ends when the queue is empty.* Shedding empties it too. We saw that in the code, after a run in which little was shed, and now ask for half a second of calm.

## The main job

b0c7041 against the same with this change (3ca0901 and 0a2ff11), in turn on a quiet machine: `scripts/pinned 0-11 benchmarks/workloads/short-peak.json --scale 0.2`, cut to 20 s and 40 records a tenant.

| | Before | After |
|---|---|---|
| Server CPU an operation, µs | 58.6, 51.3, 51.8 | 56.0, 49.7, 56.6 |
| Write p99, ms | 13.1, 10.1, 10.9 | 10.5, 9.5, 12.9 |
| CPU an operation with `hot-tenant.json`, µs | 55.6, 50.1, 49.9 | 51.4, 49.9, 55.3 |

No difference can be told from the noise.

## Bursts and overloads

Each node had one core. Both commits had the client's waiting rooms, which already pace the writes that waited for a takeover.

| Shed as `overloaded` | Before | After |
|---|---|---|
| `region-dies.json` at 0.22, one run on a busy machine | 0 | 0 |
| At 0.4, which is more than the survivor can hold for good; three runs | 3.0, 1.7, 3.9% | 1.1, 1.2, 1.5% |

So the real processes did not show that this change is needed for a takeover; the simulated pipeline of `admission_test.go` has the burst itself. There, a burst of 1.5 s of capacity is
not shed. One of 2 s lost 888 writes of the busiest tenant, which goes last and ran out of its 2.5 s.

**Recovery from three times the peak is not shown.** One generator could not offer it, and ran late, so its flood went on into the next phase. At a scale of 0.6 it was 3 to 5 s late before this change and 14 s after,
while 37% and 4% were shed. We suspected that the queue had formed in the sockets, and added the calm above and a yield between a worker's turns. Then, at 0.45, one run each on a busy machine: the old code was
still refusing 10 s after the end, and the new code's last refusal was after 4 s. That needs a run with several generators.

Not done: a write or a waiting read that has reached the core is dropped when its `timeout_ms` or its time is up, but not merely because its connection has closed.

## Pings (2027-01-04)

An independent check found that pings had no price. A frame of four zero bytes is one, so 300 connections that streamed zeros under one tenant's token kept every processor busy.
A neighbour's write had a p50 of 551 ms when we repeated it, and of 2 ms once pings were charged to the account of wasted time (one run each, on a busy machine).

We did not try one price for all pings. An application's clients all ping when a node is slow, and holding them back then would make it seem dead. So a stream's first eight in a
quarter of a second are free to an application and cheap to a tenant, and each further one costs a millisecond.

The same check sent all but nine bytes of an 8 MiB frame on hundreds of connections, and opened others as those were closed. A batch that is cut short is now charged to a tenant as
padding is, which holds back its next streams. Three runs each, against one node with 512 MiB:

| Connections | | Runs with a neighbour's request failed | Its slowest get | Peak memory, MiB |
|---|---|---|---|---|
| 400 | Before | 2 | 0.6 to 1.7 s | 536, 565, 646 |
| 400 | After | 0 | 0.4 to 0.9 s | 500, 647, 658 |
| 1,500, straight after those | Before | 2 | 2.5 to 5.6 s | 662, 744, 877 |
| 1,500, straight after those | After | 0 | 0.3 to 0.4 s | 483, 484, 484 |

That left the first wave, which arrives before anything is charged, and an application's token, which is not charged since one broken connection would delay all its tenants.
So a frame over 64 KiB now reserves its announced length from its credential's share before it is read, and the others wait in the kernel. We tried nothing else.

| Connections | Peak memory in each run, MiB | A neighbour's requests that failed |
|---|---|---|
| 400 | 200 to 352 in nine runs | 0 |
| 1,500, straight after those | 205 to 281 in six runs | One gRPC get, with no answer. We do not know why |
| 3,000 | 287 to 412 in four runs | 0 |

The price is that clients which stall in the middle of large frames can delay their own credential's other large frames, for 30 seconds at most.
Not mended: 900 gRPC streams of whole padded batches still take a neighbour's write to a p50 of 0.4 s.
