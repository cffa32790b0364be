# Replicas compare checksums

2027-01-09

Partly replaced by [Only a scan condemns a replica](only-a-scan-condemns.md), which also has the present limits.

**The problem.** [Bug 701](../bugs/701-a-replica-diverged-in-a-bulk-replay.md) left a replica serving without acknowledged writes, and nothing noticed. The digest and `verify` read only leaders.

**The choice.** Two checks, both carried by heartbeats:

- A running checksum of all that entries write. It costs a hash of each key and value that is written, and adds no entry to the log. A follower that differs from its leader stops answering at the next heartbeat.
- A comparison: an entry at which each replica notes that checksum, and scans its keys. It follows a mismatch, the first start on an earlier release's keys, and `verify`.

`replica/divergence.go` has the rules for who is wrong. A leader is right against followers that agreed with it earlier in its term, since clients and the other region have had its outcomes. Otherwise the majority is.
The odd replica keeps a copy of its files, and takes a snapshot. The directory is compared as a shard is.

A replica that may be the odd one answers nobody meanwhile, even if it leads. That is one whose keys an earlier release wrote, or one that differs from another while none sides with it.
It goes on once a comparison finds a second replica like it.

If it may have led since it diverged, as one under 0.2.0 may have, it can have acknowledged writes that the group refused, under the group's offsets. So it hands over all its writes, and the leader files
those whose request its outbox lacks and whose documents its records do not show. They say `may_be_in_force`, and a possible loss is listed.

A reader's token may ask for a comparison, since it could always run `verify`. So a node's scans take turns at one worker, which is idle half of the time. A scan whose read hangs for 30 s is given up, and its replica counts as unread.

**Not chosen.**

- The leader's checksum in every command. Each replica could then judge itself by the log alone. But a difference that all three meet after a restart would stop them all, with no snapshot to take.
- A plain majority. Two restarted followers with the same bug would undo writes that the leader had acknowledged.
- Erasing the odd replica like a rival. That drops its log, and two erasures at once are a possible loss.

**Limits.**

- A replica that is refilled sides with its source. So with one disk lost, the election decides between two that differ ([1120](../bugs/1120-the-odd-replica-won-with-no-loss-listed.md)).
- Once the logs are trimmed, a record that differs does not say which replica missed a write. It is filed either way. A delete or an overwritten put that only the odd replica made has then left no trace of its own. The ledger is not `complete` until the kept files are taken away.
- A replica that misapplies an entry answers until heartbeats show it: one for a follower, and about three for one that is elected at that moment. No fault that the promises cover makes one do so. To rule it out, every answer would have to wait until a second replica had applied its entry.
- The running checksum leaves out the tenants' rows, the undos and the shard's state. A scan has the rows and the ends of the logs. The simulator compares the whole state.
