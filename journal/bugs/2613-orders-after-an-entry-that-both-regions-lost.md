# 2613. Orders after an entry that both regions lost

**How it showed.** An entry was destroyed in all six Raft logs of a shard, before any checkpoint had it. A later quota, discard and move had been acknowledged, and were undone. A loss was listed.

Damage to one region does not do that. None of the three is acknowledged until the other region has it (`TestOrdersSurviveAnEarlierEntryThatOneRegionHasLost`).

**Cause.** Only writes and creations were taken from the entries that a log gives up. The command of an order does not say whether it was refused.

**Fix.** The other region's log has the order as an entry, in a batch, which shows that it was made. Quotas and discards in such batches are handed over as those of a returning disk are, and made again unless something has replaced them
(`decisionsIn` in `salvage/decisions.go`, level 5). The entry stands in for that disk's logs: it proves its own incarnation, and the decision that it replaced.

**Cost.** A quota or a discard whose answer was `unknown` can be made late in one more way.

**Open.** A move is not made again. It is `done` only if the receiver applied the batch, and is otherwise reported as `failed`. A batch that was given up looks the same either way,
and to make a failed move late was [a bug of its own](13-a-returning-replica-was-erased-with-its-unsent-writes.md). Move the tenant again.

**Tests.** `TestAQuotaAndADiscardSurviveAnEarlierEntryThatBothRegionsHaveLost`, and `TestAMoveSurvivesAnEarlierEntryThatBothRegionsHaveLost`, marked.

**Found by** a model, by reading.
