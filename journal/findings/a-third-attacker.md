# What a third attacker found

2027-01-05

A third attacker who had not seen the design could not repeat the earlier attacks, but found three others within twenty minutes. None needed a new limit. Each was a path that an existing mechanism had missed.

## Answers to pings were not charged

One tenant opened 50 connections with a window of zero, and sent empty batches, which are pings, on eight streams of each. Nodes of 512 MiB reached 9,000 in 75 s, and no connection was closed. When the memory was let go the nodes stalled, and the lease lapsed.

The attacker guessed, and so did we, that gRPC queued the tiny DATA frames uncharged. That was wrong: a heap profile had 88% in our own buffers for answers. gRPC queues 64 KiB of a stream's messages, and the answer to a ping is seven
bytes of that in a buffer of 4 KiB. It was the one message that reached the wire without being handed over to its connection's charge. [The sender](../../internal/node/api/exchange_answers.go) now hands over whatever it takes from the queue.

## Probation counted reads, and not turns

Strangers sent WINDOW_UPDATE frames for ever and made no request, and new connections from other addresses timed out. The lobby closes a stranger only if it stalls, or once its probation is over, which took 48 KiB.
Since [gRPC is handed one frame at a time](what-grpc-held-unseen.md), that was 3,800 turns for each of a thousand strangers, who share one slot.

Our first mend (5242a67) counted HTTP/2's frames as reads. Within five minutes the attacker did the same with pings in plain frames, by posing as a gateway. Now every turn of a connection begins in one function, which counts it,
and no [probation](../../internal/node/api/conn/probation.go) lasts for over 48.

## A large write did not wait for its leader's memory

A flood holds half of the memory for requests that other nodes pass on. A neighbour can then have a quarter, which is one commit of 4 MB, and a second was refused at once. At the node where it enters, such a write would have waited.

| Option | |
|---|---|
| Wait at the leader | Not built. The write's bytes would be held there uncharged, from any number of senders |
| Give it back to its sender, which tries again after 0.1 s | **Taken.** The sender is already charged for it, and each attempt waits for its account's turn on the network. The price is that it is sent again |

A write of up to 32 KiB is still refused at once, since an account that has no room for one is flooding.

## What was measured

Three nodes a region with 512 MiB each, without TLS, on five cores of a machine whose load was 60 to 85. Each is one run of 8 to 17 s.

| Attack | Before | After |
|---|---|---|
| Pings under a window of zero | 826 MiB after 8 s | 171 MiB after 10 s |
| 2,500 strangers that send frames and no request, at a node and a gateway | The neighbour's new connections to the gateway timed out after 15 s | None of 7,030 requests failed, and the slowest took 0.18 s |
| The same with 2,000 more that send pings in plain frames to another node | The same timeouts at that node, after the first mend | None of 6,660 failed, and the slowest took 0.23 s |
| Remote reads and forwarded writes, beside a neighbour's writes of 400 KB | 135 of 3,804 failed | None of 3,673, and the slowest took 2.3 s |
| The same beside four loops of commits of 4 MB | 8 failed | 1 failed, after 3.7 s |

## A credential's share can shrink

`TestAttacks/questions_for_every_shard` then failed once on a busy machine: a neighbour's small write was refused for memory, under the same credential as the flood. We first blamed the memory of the flood's batches, which is charged without a check,
but it measured 0.2% of the pool. The flood holds 63%, and a credential must leave free a third of what it holds. So any other credential that takes half of the rest leaves it over its share, and all its tenants are refused with a fifth of the pool free.
A unit test shows that. We suppose that the other credential was that of the attack before, whose connections were still being read, but did not see the failure again.
A quota account that holds under 16 KiB may now take its credential to seven eighths. That does not help a tenant whose own large commits are waiting, which [is still open](../../docs/operations/security.md#not-defended).
