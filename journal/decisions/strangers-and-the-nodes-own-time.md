# Strangers and the node's own time

2027-01-05

**The problem.** On a machine that ran all the process tests at once, `test/hostile` failed: a neighbour's new connection was reset during a flood of calls. A new connection is a stranger's until its token has been read.
Strangers had a pool with room for 325, and when it was full the oldest was closed once a third of a second had passed on the clock. The wait for its first turns was added to that, but not the wait for a thread, for a late loop,
or for a node's word on its token at a gateway. So the busier the node, the sooner it took an honest caller for an attacker.

To see it, run `taskset -c 0-2 go test -race ./test/hostile` beside three busy loops on the same cores. We ran five of its attacks so, three times. One of them failed in each run, and once in just the same way.
All figures below are from a machine whose load was 60 to 180 from other work, so trust only the large ratios.

## The rule

A stranger is judged only by the time that it keeps the node waiting. [security.md](../../docs/operations/security.md#what-a-client-can-take) has the details.

- **We ask the kernel, and read no clock.** Every 20 ms, while newcomers wait, the node polls each stranger's socket. If the node is trying to read and there is nothing to read, or trying to write and there is no room, that is a stall.
  A stranger's bytes stay in the kernel until its goroutine has woken, so a goroutine that runs late cannot look like a silent caller. A frozen node makes no checks, and so counts nothing.
- **Newcomers wait in a lobby of our own, and not in the kernel's queue.** The node then knows how many wait and from where. A connection that has sent nothing never takes a place in the pool, and another address does not wait behind a flood.
- **No more are closed than the lobby needs.** The old grace was sized for a full kernel queue, whether or not anybody waited.
- **The pool is four times as large** on a small node. If a flood from the caller's own address keeps *M* connections open, the pool has *N* places, and each stranger may stall for *g*, then a newcomer waits *Mg/N*. No rule can
  shorten the wait and lengthen the patience together. Only a larger *N* does.

**Options that we did not build.** We could have added each known delay of the node's to the grace. That is the list that had just proved incomplete. `TCP_DEFER_ACCEPT` would keep silent connections in the kernel, but only on Linux, and only until
its queue is full. Serving the newest first would let most honest callers skip a flood, and make the unlucky ones wait for ever.

## Part of it was the test

With the new rule, the same five attacks passed in two runs of two, but a bystander's request took up to 26 s. The bystanders were goroutines in the attackers' process, behind thousands of others. In one of the old failures a request on an open connection
had timed out in that way, and no rule of the node's could mend that. They now have a process of their own, and make the same requests.

The old node then passed three of those attacks in two runs of two, and its gateway failed one run in three. So most of the stalls for which it closed honest connections may have been the test's own, as a slow client's would be.
`TestNoStrangerIsClosedForTimeThatTheNodeTook` shows the other kind, whatever the speed of the machine.

Our first version of that change was too lenient: the bystanders could finish before a starved attacker had started. They now watch until the whole attack has been launched.

## What else the busy machine showed

Sixteen honest callers that each put or read 1 MiB had two refusals. Both possible causes judged a caller by the node's speed. A large write waited 2.5 s for memory that the writes ahead of it may hold for over 5 s. And a read whose answer did not fit was refused at once,
so sixteen were all served only if the node finished some before it began the rest. Now a large request waits for as long as one of its size may take, and a call whose answer does not fit waits for room and is made again. We did not find out which of the two had struck.

## New connections at a gateway

Each figure is the slowest request on a new connection during 8 to 10 s of attack from the same address, with TLS, in single runs.

| Attack | What we found | Before | After |
|---|---|---|---|
| 2,000 connections that claim to be gateways, with made-up tokens | Each token was a question for a node, asked while holding the strangers' one slot. A gateway now refuses that kind of connection | 9.4 s | 0.7 to 1.1 s |
| 1,200 connections that ask for pages of 4 MiB and read none | See below | 9.8 s to over 12 s | 1.8 to 6.4 s |

The second had three causes. The strangers had one slot and the flood 64. The connections on which the gateway received the attacker's pages took half of its time, outside any turn. And for minutes after the attacker had gone, gRPC went on
serving the calls that its dead connections had left in their buffers. These are the gates that we tried, in order:

| The gateway's gate | New connections | Open connections |
|---|---|---|
| 32 slots a processor, one for strangers | 9.8 s, 11.5 s, over 12 s | 2 to 6 s |
| The same, with an eighth or a quarter for strangers | 7.0 s, 4.2 s | 2 to 4 s |
| A node's gate | 11.4 s, over 12 s | 1 to 2 s |
| 8 slots a processor, half for strangers, and a turn that has waited goes to the back of Go's queue; dead connections are closed | 8.1 s, 10.0 s | 1 to 1.5 s |
| The same, and the connections for large answers yield at each read | 6.4 s | 0.8 s |
| The same, and the client makes room for a frame at once | 1.8 s | 0.7 s |

Each was a change of a line or two, and only the last is in the history. A gateway served as many small reads with that gate as before (119,000 and 111,000 in 6 s). A TLS handshake took 1.2 ms here, so 2,000 that come together take over 2 s on one core, whatever the order.
We made sure only that a caller waits behind them once: strangers that have had no turn share one account, so a handshake that is under way goes first.

## Wrong guesses

- *That a gateway goes on refusing a role that has been widened.* The documents said so, and we wrote a mend. Its test could not be made to fail, since a credential's role cannot change without its secret. The mend was dropped, and the documents corrected.
- *That the slow new connections at a gateway were all the gate's doing.* Each variant seemed to get worse in the second attack of a run. The dead connections of the first were still being served.
- *That a larger pool is free.* TLS keeps up to 64 KiB of a hello that is half sent, and nobody was charged for that. With 3,000 of them on the peers' port a node took 248 MiB, and 177 once they were charged for.

## Not done

The kernel's buffers for sending are now bounded: under 100 connections that read nothing they held 0.3 MiB, against 16. Those for receiving are not, since to fix their size would also cap a caller's speed over a long link.
On the peers' port the 3 s for a handshake are still by the clock, since the dialler gives up after as long. A gateway still holds a write for the first 2 s of a cut, because until then [a cut cannot be told from a death](a-gateway-without-a-secret.md).
