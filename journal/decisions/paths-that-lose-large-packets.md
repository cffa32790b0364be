# Paths that lose large packets

2027-01-10

**The problem.** A path with a wrong MTU loses full packets and says nothing. [Judging a leader by its progress](judging-a-leader-by-its-progress.md) moved the lead away from some such faults.
It missed a leader that is sent large packets ([2542](../bugs/2542-a-leader-that-large-packets-do-not-reach-stays.md)), and could do nothing for one with a single follower ([2470](../bugs/2470-a-leader-with-one-follower-stays.md)).

**Our wrong guess** was that this is a question of who leads. If both directions of the only path lose large packets, no choice of leader helps. But the path works, with smaller packets.

| Option | Verdict |
|---|---|
| Pad roll calls | Built, and undone: it [stopped working regions](../bugs/2540-a-probe-stopped-a-working-region.md) |
| Count passed writes that go unanswered | Not built. Overload does that too, and the leader never learns of them |
| Let a stuck leader vote for a shorter log | Not built. It changes Raft, and helps only if one direction works |
| Linux's `tcp_mtu_probing` | It is the machine's setting, is off by default, and acts after we have given the connection up |
| Always ask for small packets | Not built. It is seven times the packets on a network with jumbo frames, for a rare fault |
| Pad each handshake | Not built. Every connection would then be harder to open on a lossy path |
| **Ask for small packets after a connection has stuck** | Chosen. It changes no byte of the stream, so it works with 0.4.0 and on the link |
| **Probe each path on a connection of its own** | Chosen too, only to name the node and move the lead. Clients' connections have the same fault, and we do not dial those |

A cut also leaves packets unacknowledged. So only the first attempt to dial asks for small ones, and in a cut that attempt fails. A peer that has stopped reading loses no packet, and does not count.

## Numbers

Real processes, with an MTU of 9,000 on the machine and 1,500 on the path. Three writers send documents of 20 kB to a follower for 25 s, without idempotency keys. These are single runs.

| Large packets are lost | Acknowledged | Failed | Named after | Another leader after |
|---|--:|--:|---|---|
| To the leader | 776 | 3 | 4.2 s | 6.2 s |
| To and from the leader | 838 | 3 | 3.8 s | 6.2 s |
| From the leader, with a follower dead | 1,023 | 0 | Never | Never |
| To and from the leader, with a follower dead | 707 | 3 | Never | Never |
| Among all three nodes | 699 | 3 | Never | Never |

The three that failed were on the connection as it stuck. Each held its writer for 8 s.

## What it does not do

- A connection keeps its small packets until it ends. Heavy loss, or a cut of about a second, can leave one so without need.
- Each connection sticks once, for a second. The one for snapshots is closed when idle, and so sticks again.
- A path that loses packets of 1,260 bytes is not mended. Its leader is judged as before.
- If two or three nodes of a cell have the fault, nobody is named.
