# 2611. A destroyed delete was not filed

**How it showed.** A stranded delete lost its entry in all three outboxes, and its command in all three Raft logs. After the re-seed its record was back, and the ledger had nothing. A loss was listed.

**Cause.** Only a list of a replica's records tells of such a delete. A replica made one if a Raft snapshot replaced its keys, or if its shard had trimmed what the survivor lacked. One that simply applied the re-seed made none.

**Fix.** At the end of a salvage that has left gaps, each replica audits its keys before it switches banks (`owesSurvivor` in `apply/reseed_trimmed.go`, level 5). A replica that fails to goes on, so this adds no wait.

**Wrong guesses.** [The decision](../decisions/a-shard-that-cannot-be-repaired.md#what-is-left) said that other replicas' logs are not searched, and that a write with no key and no standing put is not filed.
We built such a search, and its tests passed without it: `apply/damage_entries.go` already files every command between a lost entry's neighbours, from any one log. It was taken out again.
Our first stories of the delete passed without the fix too. They damaged the outbox's last entry, which holds a replica at its start, and followers that are then sent a snapshot do make lists.

**Cost.** Such a re-seed scans the shard once more on each replica.

**What no design avoids.** If entry and command are destroyed everywhere, no byte is left of a put that was overwritten since, nor of which deletes belonged to which write.

**Test.** `TestADeleteIsFiledThoughItsEntryAndItsCommandAreDestroyed`.

**Found by** a model, by reading.
