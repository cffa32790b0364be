# 312. A lost dictionary hid the whole ledger

**How it showed.** A tenant's dictionary was lost, and a put over one of its records was stranded. The list of stranded writes was then `unavailable`, with the other tenants' items too.

**Cause.** An item is shown beside what it overwrote. A listing passed over a lost record, but not over a sound one whose dictionary was lost.

**Fix.** Such an item is listed with `before_omitted`, `current_omitted` and the conflict `unknown`, and as `incomplete` if some of its own documents cannot be read (`shard/lost_dictionaries.go`).

**The tests** are `TestALostDictionaryHidesNoStrandedWrite` and `TestADictionaryThatAReseedWentWithoutHidesNoStrandedWrite`, in `test/stories/damage`.

**Found by** an independent review.
