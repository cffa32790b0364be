# Plain HTTP and gateways, beside etcd

2027-01-10

> The design that this proposes was built: [Passes over many connections](../decisions/passes-over-many-connections.md).

**Both targets are missed.** Puts were to be 1.5 times as fast as `af4c072f`'s, and are 0.9 to 1.4 times. A gateway's core was to serve twice as many requests, and serves no more.

`e87b280e` and `af4c072f` ran in turn, three times, with `lab/beside` of `5c42d0a1`. Six nodes shared eight cores, a gateway had two, and wrk six. Each figure is 3 s, with TLS, and wrk checks only an answer's status.
etcd 3.4.16 had three members on the same eight cores, and was called through its JSON gateway. It has half the copies, and checked no token.

| Thousands a second | Now | `af4c072f` | etcd |
|---|---|---|---|
| Puts at the leader, 64 connections | 15.4, 16.5, 15.3 | 13.5, 17.4, 16.8 | 9.2, 10.0, 9.0 |
| At a follower | 11.0, 11.4, 11.1 | 8.1, 10.0, 10.1 | 8.8, 8.8, 8.4 |
| At the leader, 1,024 connections, with their handshakes | 16.6, 17.5, 15.0 | 13.7, 15.3, 15.6 | 8.6, 8.6, 9.2 |
| At a follower | 16.7, 19.0, 16.2 | 15.1, 17.2, 16.7 | |
| Gets through the gateway, 64 connections | 35, 40, 35 | 23, 24, 25 | |
| 256 connections, which fill its two cores | 42, 53, 42 | 48, 48, 48 | |
| Puts through it, 256 connections | 26, 27, 24 | 31, 30, 27 | |

**A full gateway passed a tenth fewer puts in all three runs,** and fewer gets in two. We did not trace that. Shorter gaps make smaller batches, which is the first thing to look at.
At a steady 11,400 requests a second for each of two gateways, the median read fell from 2.0 to 1.2 ms, and they took 2.6 to 2.8 cores together in both builds. Write p99 there was 5 to 10 ms against 4 to 14, and longer in two runs of three.

## What was built

| Design | By itself |
|---|---|
| [The client waits only if others may join](../decisions/one-rule-for-gaps.md) | With all of 32 cores to use, a gateway's gets for 64 connections went from 25,000 a second to 72,000, 61,000 and 70,000. That build also had the cheaper parsing of HTTP. A get cost the gateway no less |
| Calls within a region follow the spare cores (`41f1540d`) | With 0.3 ms in place of 2, puts at a follower went from 10,400, 9,600 and 10,300 a second to 14,200, 13,000 and 14,300, on 32 cores. The rule gives 0.5 ms there |
| Rounds of 0.2 ms | Nothing, so they were not kept |
| A gateway keeps three threads only on a full machine (`8e5ca28c`) | 0.72 cores against 0.93 for two gateways at 4,900 requests a second each, in one run on four crowded cores. At 11,400 it gained nothing |

## Where the time goes

**A put** with 64 connections takes 3 to 4 ms, whatever the length of a round. We believe that it waits for the sync under way and then for its own, but did not time the stages.
At the leader, 46% of the profile is its connection's goroutine, 36% the loop and 10% applying.

**A gateway's get** is flat. The kernel has 22% and Go's runtime 23%. Accounting for callers' time and memory has 10%, TLS 5%, the client 3%, and reading the clock 3%.
What matters most is threads: a get took 33 µs on one, 40 on two, and 45 on three or four, on four crowded cores. On 32 cores it took 63 to 97 when flat out, and about 120 at the steady rate.
So the design to try next is one thread that polls many connections, with the accounts kept for each thread.

## Beside PostgreSQL and Valkey

The trial of one tenant [ends again](../bugs/1661-a-backlog-stalled-the-client.md). **The comparison on eight quiet cores was not repeated.** One run of a tenth of the peak, on two crowded cores and a shared disk, gave this:

| | Now | `af4c072f` | PostgreSQL 15, grouped | Valkey 9.1 |
|---|---|---|---|---|
| Server CPU, µs an operation | 45 | 47 | 59 | 27, with 14% missed |
| Write p99, ms | 75 | 42 | 602 | 1,827 |
