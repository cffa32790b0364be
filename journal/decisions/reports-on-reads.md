# A node reports that a read is under way

**The problem.** A node that passes a read on must choose a timeout before it knows the answer's size. It chose 500 ms over the link, which no large page can meet ([2357](../bugs/2357-a-large-page-never-crosses-a-narrow-link.md)),
and ten minutes for a scan, which a lost message then costs in full ([2084](../bugs/2084-a-scan-is-lost-with-a-restarted-node.md)).

| Option | Verdict |
|---|---|
| Give every list the time for the largest page | Not built. A dead replica would cost 13 s, and not half of one |
| Count the transport's notices of arriving bytes, as the mirror does | Not built. It needs no level. But a new connection takes several round trips for its first 128 KiB, the notices cannot tell whose page comes, and they do nothing for a page that waits or for a scan |
| Give up a scan when its node has another boot id | Not built. It misses a lost question or answer |
| The node that has the read reports on it | Chosen: one rule for all of these |

**How it works** (`router/underway.go`). A question may ask for reports. One is sent every 100 ms by the small answers' connection, while the read is held behind earlier answers, or its answer waits for the window or has yet to be acknowledged.
A later packet's acknowledgement ends the reports even if the page was lost, so the asker tries again. A scan is reported every 5 s, and given up after 12.5 s of silence. A node that only relays a read passes the reports on.
A read that waits for a quorum or a disk is not reported, so a sick replica costs what it did.

**Traps, found by reading.**

- Reports for a flood of 5,000 held reads would fill a narrow link. A node reports on 128 at a time, shared between credentials. The others keep their 500 ms.
- A shard's other reads wait for its first remote read, which sets their floor. The first report carries that floor, so they do not wait for the page.
- A region that is behind stops passing reads on if they crowd out its backlog. An answer that took over 500 ms still counts toward that.
- The feed's pages shared a connection with remote writes, where reports would have queued behind them. They take the reads' line.

**Measured,** in stories. A page of 1 MB at 300 KiB/s crosses once, from nodes with and without a replica. Before, it never arrived.
On real processes at 50 Mbit/s, a page of 4 MB took 0.8 s. Of twelve at once, eight came within 6 s and four were `overloaded` after 5.1 s. So was a small list of the same tenant and token, which waited behind them.
