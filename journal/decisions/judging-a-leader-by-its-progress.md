# Judging a leader by its progress

2027-01-10

**The problem.** [One judgement of health](one-judgement-of-health.md) timed four waits, and we believed that every fault lengthens one. Three did not: lost large packets, lost packets of any size, and a checkpoint that hangs
([2341](../bugs/2341-one-sick-leader-stopped-its-shards.md)). A fifth timed call would have left a sixth.

## The choice

Ask what became of the entries. The hard part is to tell a fault from overload, which also leaves entries waiting. Overload holds up a whole cell, so **an entry counts against a node only while its peers stand ready:**
up, not hung, and with all that they know of applied.

| What waits | For how long | Verdict |
|---|---|---|
| A committed entry, to be applied | 3 s | `Hung`, and `Sick` 2 s later. The evidence goes on while it follows |
| One piece of a backlog, to be read for the other region | 3 s | The same. No peer has that work to compare with |
| An entry or a roll call, for any follower's answer | Over 100 ms, four times the cell's timed waits, and the entries' size at 4 MiB a second; in more than one period in nine, until that adds up to 2 s. Only 750 ms count after each prompt answer | `Hung`, and `Sick` for a minute, or four after a relapse |
| The same, with no answer at all | 3 s beyond their size | The same |

There is no new verdict and no new field on the wire, so it works before an upgrade is finished.

| Option | Verdict |
|---|---|
| Time checkpoints too | Not built. It is one more item for the list, and a long checkpoint is no fault |
| Time only commits | Tried. It missed lost packets: see below |
| Count late heartbeats | Measured, and not built. At a loss of a quarter, a path had 12 to 14 late runs in 20 s, and half were under 100 ms. That is too little to judge by within seconds |
| **Commits, and the roll calls that take their connection** | Chosen |
| Publish commit times, and compare a leader with its successor | Not built. It needs a feature level. The verdicts that nodes already declare say enough: if every node has failed in turn, none is named |

## Numbers

Real processes, three nodes a region, with three writers at a follower.

| Fault at the leader | Before | Commits alone | With roll calls |
|---|---|---|---|
| Packets over 1,500 bytes are lost | Never replaced | 2 s, and 9 s for its idle shards | 2 s, and 3 s; a second more with the last rule below |
| A quarter of its packets are lost | Seldom replaced | 30 s, in one run | 5 s in one run of three. In the others its peers had given it up sooner |
| One checkpoint hangs | Never replaced | 3 s after its memory had filled | The same |

**Our wrong guess** was that lost packets delay commits. A commit needs only the quicker follower, and the writers were mostly waiting for their answers, so there were few commits to time.
Roll calls go on 20 times a second, and about six in ten took over 100 ms.

**Our first rule took slow rounds for a fault.** Three stories delay all of a region's entries by up to 1.2 s, and it changed their leaders. A queue delays every answer, whereas between lost packets some are prompt.
So a run of late answers counts only for 750 ms, unless it comes to 3 s with no commit.

**A handover needs the network that is in question.** Three of four failed under loss, and each failure rested for 3 s. A hung leader whose invitation is not taken up now steps down. It has nothing under way by then.

**A wrong MTU loses packets in both directions,** and the first cases lost only those that the leader sent. With both lost, no large write reached it, so it owed nothing: none of six was acknowledged, and it kept the lead.
We had it ask every 1.5 s for answers of 9,000 bytes to a roll call, so that the connection would stick and the rule above do the rest. That found it, and was undone:
the probe [stopped regions whose writes were all small](../bugs/2540-a-probe-stopped-a-working-region.md). A probe must never make a working path fail.

**Peers seem ready for the first part of a stall,** since they can report it only afterwards. So a reported stall [takes back what was counted](../bugs/2541-a-leader-was-blamed-for-its-followers-stalls.md).

**A burst is a queue with prompt answers on both sides,** so on cards of 20 Mbit/s it [passed for lost packets](../bugs/2590-bursts-on-a-narrow-network-made-leaders-sick.md). Its size now excuses it.

## What it does not do

- Lost packets are found by chance. At a loss of a quarter, another node led after 3.1, 3.3, 4.9, 6.7, 9.8 and 11.8 s in six runs on a crowded machine. Where we traced it, the verdict took 2.5 to 5.6 s.
  We left the thresholds alone, since each false verdict so far has come from one that was too eager.
- A leader's network is tried again after a minute, and then every four, so a fault that stays costs its shards some seconds that often. Only a leader commits, so nothing else could show that it was mended.
- If one follower is down, a leader that cannot commit stays. The other follower could not be elected without its vote, and its log is the longer.
- It does not see a leader that large packets do not reach. [That has a remedy of its own](paths-that-lose-large-packets.md), which also lets a leader with one follower commit.
