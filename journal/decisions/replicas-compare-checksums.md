# Replicas compare checksums

2027-01-09

**The problem.** [Bug 701](../bugs/701-a-replica-diverged-in-a-bulk-replay.md) left a replica serving without acknowledged writes, and nothing noticed. The digest and `verify` read only leaders.

**The choice.** Two checks, both carried by heartbeats:

- A running checksum of all that entries write. It costs a hash of each key and value that is written, and adds no entry to the log. A follower that differs from its leader stops answering at the next heartbeat.
- A comparison: an entry at which each replica notes that checksum, and scans its keys. It follows a mismatch, the first start on an earlier release's keys, and `verify`.

`replica/divergence.go` has the rules for who is wrong. A leader is right against followers that agreed with it earlier in its term, since clients and the other region have had its outcomes. Otherwise the majority is.
The odd replica keeps a copy of its files, and takes a snapshot.

**Not chosen.**

- The leader's checksum in every command. Each replica could then judge itself by the log alone. But a difference that all three meet after a restart would stop them all, with no snapshot to take.
- A plain majority. Two restarted followers with the same bug would undo writes that the leader had acknowledged.
- Erasing the odd replica like a rival. That drops its log, and two erasures at once are a possible loss.

**Limits.**

- The odd replica's writes do not go to the ledger. They have the same offsets as the group's, and the ledger knows a write by its offset. That matters only if it led after it diverged, as one under 0.2.0 may have.
- An odd leader answers until the comparison ends. So does an odd follower just after an upgrade. That needs all three nodes, and a whole scan unless their logs end differently.
- The running checksum leaves out the tenants' rows, the undos and the shard's state. A scan has the rows and the ends of the logs. The simulator compares the whole state.
- The directory is not compared. Its commands read nothing but its own state, all of which it loads at a start.
