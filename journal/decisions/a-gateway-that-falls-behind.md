# A gateway that falls behind

**The problem.** A starved gateway served reads after 8 s and refused none ([777](../bugs/777-an-overloaded-gateway-stays-behind.md)).
Three earlier attempts timed the wait at the gate. But most of the wait was before that, in the kernel and in Go's scheduler.

**The load.** A gateway shares one core with 40 busy processes, and gets 2.8% of it. 1,251 connections read without pause for
25 s, and ignore `Retry-After`. Each row is one run on a busy machine, unless it has two figures. Times are in seconds.

| | Served | Their median | Their worst | Refused | Their median |
|---|--:|--:|--:|--:|--:|
| Before | 8,314; 9,136 | 3.6; 3.0 | 8.2; 7.5 | 0 | |
| Refuse at 2 s, by the kernel's time of arrival | 7,423 | 3.4 | 5.7 | 645 | 3.4 |
| And answers do not wait for a turn | 7,195 | 2.5 | 8.0 | 3,416 | 2.5 |
| And a turn yields when many goroutines wait | 2,473 | 2.3 | 4.8 | 9,744 | 2.5 |
| And the gate has 2 slots, not 24 | 3,736 | 2.1 | 4.9 | 9,064 | 2.3 |
| The same, refusing at 1.5 s | 771 | 1.0 | 4.5 | 13,044 | 2.1 |
| At 2 s, with fresh requests going ahead | 2,415; 2,338 | 0.5; 0.5 | 2.9; 3.1 | 10,752; 9,845 | 2.4; 2.7 |
| **At 1.5 s, with fresh requests going ahead** | 2,005; 1,943 | 0.4; 0.5 | 1.9; 2.6 | 10,016; 8,083 | 2.8; 3.4 |

**What each rule is for.**

- `TCP_INFO` says when a socket last received data. It is asked only if the socket has not just been emptied.
- With a wide gate the queue stands in Go's scheduler, and the nodes' answers stand in it too: that round trip took up to 1.5 s.
  So the gate is narrow while requests are late.
- Taking only the oldest, a gateway ends up doing little but refuse. Fresh requests go ahead until a fifth are served.

**A wrong guess.** The worst times of 4.5 s and more were blamed on the scheduler. A request's wait is counted from no earlier than
the last answer on its connection, and that moment was noted late, after a wait for a turn. The last two rows have that mended.

**A first version refused bystanders.** In `TestAttacksOnAGateway` an operator's new connection waited behind a flood of them, and
was then refused for that wait. So a connection's time among other strangers does not count, and its first request may be served late.

**The cost.** Callers who repeat at once get a quarter as many answers as before, since a refusal costs over half of what an
answer does. In return, what is served is prompt, and the rest are told. A gateway that keeps up refuses nothing.
A flood of calls narrows the gate too. A neighbour's p99 for a read then fell from 0.65-0.68 s to 0.27-0.48 s, but for a new
connection it rose from 1.1-1.9 s to 1.4-3.0 s (two runs before, three after).

**What is left.** A refusal needs processor time too, so it can be late: the worst above took 8 s. With 80 busy processes and
the limit at 2 s their median was 5.2 s. The kernel knows only of a socket's last bytes, so on a busy connection of gRPC the
wait in the socket counts for too little. On macOS it does not count at all.

**Not chosen.** To refuse a read whose answer has already come would keep any limit, and help nobody.
