# Closing the last known gaps

2027-01-04

Seven ways to lose data or give a wrong answer were known, and excused in the checker or the documents. The stories are in
`test/stories/requests/late_test.go` and `loss_test.go`.

**Late changes.** A write or a `confirm_down` that was held for 30 s between two nodes of a region was carried out after it had been
answered `unknown`. Every passed change now expires on its receiver's clock, and must arrive within 450 ms. A node with no recent
reading of that clock pays one more round trip. The story also needed a second mend: an order that had arrived waited in the keeper
through a minute's freeze, so a word now lasts 4 s. A write that was proposed in time may still commit late; no expiry can reach into Raft's log.

**Abandoned logs.** A ruler past its budget trimmed its log, the other side took over, and the re-seed wiped the only copy.

| Option | Verdict |
|---|---|
| File the surviving records in the ledger | Not built: deletes and overwritten writes would still be lost |
| The shard that abandoned its log wins, and the other surrenders | Taken. But both sides may abandon |
| A ruler that may itself have been deposed never abandons | Not enough. Rivals by a false word both did, in at least three of the kept seeds |
| Only a takeover with the witness's vote abandons | Taken. The price: after `confirm_down` the logs grow as in a cut |

**A token from a forgotten incarnation** looks like one from the future. A heartbeat cannot settle it, since it may be a replaced leader's.
The read now asks the leader in the token's region, which answers after a barrier, and only while the link flows. Other reads pay nothing.
Seeds 61002598 and 61003938 still answered `not_caught_up` at rest. We suspected the old disks, but the question had gone to a machine that had been destroyed, and a node gives up on that after two seconds while a read waits for one.
The next holder of the directory is now asked after 300 ms, and the first answer counts. Asking all three at once would triple what a made-up token costs the link.

**One position, two writes.** With two disks lost, the third's uncommitted entry took an acknowledged write's token and ETag. Nothing can
be done at recovery, where that entry looks like a committed one. So the histories are named as they part: an elected leader begins an
incarnation. Doing so for every leader would be simpler, but spans are never dropped and slow nodes shed leaderships often; so a handover does not,
unless it is called off.

**Tied terms.** The lease compared only the numbers, so West's term 2 passed for East's. Once it did not, 2 of 500 seeds left West fenced
for ever, which showed the same mistake in the reinstatement: East had counted shards in West's term as settled in its own.

**Log readers.** A reader who moved to the survivor with an offset past the cut got empty pages; it is now told `stranded`. Offsets that a
re-seed uses again cannot be told apart by number, so a page has a `mark`, which names the entry as a token does.

**Lag after a restart** was 0.1 s, nearly 6 s into a cut. A node now learns, with its share of the lease, when its neighbours last saw the link.
