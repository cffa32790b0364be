# 155. A forced replay of the whole ledger merged two tenants

**How it showed.** A tenant's creation was stranded, and somebody else then created its name. `stranded replay --all --force` put the first tenant's records into the second. Its plan spoke only of overwriting records.

**Cause.** To force a creation says that the two tenants are one, and the command forced every item alike.

**Fix.** A replay `in_order`, as each of several is, refuses such a creation, and so its writes stay out too. The shard decides, so a name that is taken after the plan was shown is covered.
The plan for a creation that is named alone says that the two become one.

**Tests.** `TestACreationIsForcedOnItsNamesakeOnlyAlone` in `internal/core/shard`, and `stranded-namesake.txtar` in `test/commands`.

**Cost.** One command for each such tenant.

**Found by** an independent tester of the operator's tools, by reading.
