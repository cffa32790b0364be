# 92. A zeroed record was lost, though its command was intact

**How it showed.** Seed 1050000246, once the simulator could again ruin the newest of a region's old disks. Only that disk had a write. Its record and its run of the outbox were zeroed, and the record stayed lost on all three replicas. Its document was whole in the Raft log.

**Cause.** A record begins with its write's offset, epoch and `seq`. Repair took those from the entry or from the idempotency record, and this write had no key.

**Fix.** The offset lies in a run that cannot be read, and the `seq` between those of the tenant's writes on either side. Repair tries those places, up to 1,024, and the record's checksum judges (`shard/rebuild/unplaced.go`).

**Test.** `TestAZeroedRecordIsMadeAgainFromACommandAloneThoughItsRunIsLost`, in `internal/core/shard`.

**Cost.** A search that has failed in all other ways reads the shard's logs once more for each such tenant. A record with more places than that to try stays lost, and is refused as before.

**Found by** the simulator's random runs.
