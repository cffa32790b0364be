# 322. An outdated state filed writes that were in force

**How it showed.** East's shard was put together from damaged replicas, and re-seeded. Writes that both regions had were then open in the ledger, under tokens of an earlier incarnation. Nothing was lost.

**Cause.** The shard's state lay in a hole, which a replica on a much older disk filled. That state named every later entry by the last incarnation that it knew, so those entries passed for a branch that West lacked.

**Fix.** A state from a hole counts as lost if it misnames an entry that the other region is known to have (`hasOutdatedState` in `shard/reassembled.go`).

**Test.** `TestAReassemblyWithAnOutdatedStateFilesNoWriteThatIsInForce`.

**Found by** the simulator on `bc3532db`: 71092000072.
