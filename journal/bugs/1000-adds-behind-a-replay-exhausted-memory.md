# 1000. Adds behind a replay exhausted memory

**How it showed.** A stranded put of 1 MB was replayed, and 1,000 adds to its record followed at once. Nodes passed their memory limit, and one did so again at every start.

**Cause.** The fix of [754](754-adds-behind-a-put-exhausted-memory.md) counted only a leader's unapplied commits. Behind a replay the adds weighed nothing, and shared one Raft entry.

**Fix.** While a replay or a step of a bulk replay is unapplied, a commit that reads documents is weighed as if each had the largest size (`shard/needs.go`).

**Cost.** For that moment, the tenant's adds, merges and checks get an entry each. During a bulk replay of all tenants, so do those of the whole shard.

**Test.** `TestAnAddIsWeighedByAReplayThatIsNotYetApplied`.

**Found by** an independent test of that fix, made by a model.
