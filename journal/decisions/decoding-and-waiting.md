# What decoding and waiting may cost

2027-01-04

> Partly superseded by [One gate](one-gate.md): one account replaced the prices and the accounts of time.

**The problem.** [Callers were charged](charging-callers.md), and an independent check then broke that in four ways. Each became a case of
`test/hostile`, and failed there first. Nodes have 512 MiB and may reach 640. The figures are single runs on a busy machine.

| Attack | Before | After |
|---|---|---|
| Batches of moves that name 4 million empty tenants, under a tenant's token | 1,549 MiB; every bystander refused | 595 to 605 MiB in three runs; none refused |
| A small get that waits, in a batch padded to 7 MB | 663 MiB in 3 s; over 1,200 in 20 s | 548 MiB in 3 s; on a node with empty caches, 255 in 20 s |
| 3,000 HTTP/2 connections that make no call | A new connection is not accepted in 20 s | It waits for up to 2.5 s |
| 4,096 creations to a batch | The neighbour's fourth write is `overloaded` | None is |
| Found afterwards: waiting gets whose query has 3,700 parameters | 758 MiB | Refused |

## Decoding

Two of the three lists in a request were counted, by hand, and the third had been added since. Nor did counting help: 100,000 names are allowed, forty such requests
fit a batch, and permission was asked only of the decoded request.

Now a request is measured by a walk that follows its descriptor (`validate/shape.go`). A list without a bound stops the program from starting, and
`TestNoFieldSwellsBeyondItsCharge` repeats every field at every depth. A request that is not light is authorized and reserved for by its *head*: the same request without
its lists. So `auth.Authorize` stays the one check, and an application's tenants are still told apart. A table of the kinds that each role may send would have done neither.

The walk costs little. To split and decode one request took, at the best of twelve alternating runs, 287 ns before and 303 after for a get, and 750 and 840 for a commit of 600 bytes.
The gets' medians were 343 and 330. No whole workload was timed.

## Waiting

The wrong guess was that the get pointed into its padded batch. It does not, since the decoder copies. A heap profile showed 289 MB in gRPC's receive buffers, with 64 allowed.
A connection that holds too much is closed and no longer charged. But the waiting get pointed at its stream, and the stream at all that it had not read. So **closing a connection freed nothing**.
A batch now knows its call only by a channel and a mailbox that the stream empties as it ends. Padding also has a price in time now, which it had not.

## Strangers

A new connection was spared for a second, and only a hundred can be at once, so the kernel's queue moved by a hundred a second. The grace is now a tenth of a second. That is less than a far
operator's handshake, so among strangers the address that holds most loses its connections first. A flood from the operator's own address, as behind one proxy, or from
very many addresses, can still close a handshake that takes over a quarter of a second or so.

## Creations

Admission gave each tenant an allowance, and each creation names a new tenant. All of one credential's creations now count as one tenant's writes. Commits to thousands of existing tenants
would have done the same harm, so credentials also take turns in the line, and an overload sheds early only those that have an even share of what waits.
In `admission`'s own test, at three times capacity, 297 of a neighbour's 400 writes were shed before and none after.

That was not enough. The neighbour's write still took 375 ms, and in one run of two the directory lost its leader. A profile showed the loop busy with receiving creations and shedding them.
Being shed has a price, but each creation was a new payer with nothing owed. A credential's creations are now one payer, and the neighbour's write takes 5 ms.

**Not solved:** an application that floods 4,096 existing tenants of one shard escapes that price in the same way. A neighbour's write then takes some 200 ms. At first 3 of 1,000 of its requests were refused.
Two rules could do that, and both were changed: a write that was left waiting alone counted as the flood, and a read that was merely slow needed room for the largest answer. Two runs since have had no refusal.
To charge the credential as a whole would shut a shop out of every shard because one leader is slow, so that was not built.

## Others of the same classes

- gRPC keeps a frame of 1,025 bytes in a buffer of 4,096, and each tiny frame apart. Half a message took three to four times its charge. That reached 584 MiB, and so broke nothing yet.
  The buffers now come in finer sizes, and tiny frames are charged.
- A JSON object could give `"ops"` 1,300 times, with 1,000 operations each. That took a neighbour's write from 2 ms to 151. It is refused now, and takes it to 3.
- A stream that was held back could be replaced by a new one. With an application's forbidden moves, a neighbour's write took 287 ms, and 50 once new streams wait too.

## What did not help

The swelling requests leave the least margin: about 600 MiB when they follow the large commits, and 502 to 537 by themselves. Reusing the 8 MB buffers that batches are copied into
gave 511 to 535 in four rounds, so it was not kept.
