# 1722. A history hid the gap in which its tenant was deleted

**Fixed.** It gave a wrong answer.

**How it showed.** A tenant was written and then deleted during a gap of the archive. `history` omitted the acknowledged version with no warning, and dated the deletion at the gap's end.

**Cause.** It told of a gap only when a copy of the same tenant had a higher `seq`. A deletion, a namesake and a tenant that began in the gap have no `seq` to compare.

**Fix.** It uses the rule of [1721](1721-a-restore-within-a-gap-missed-settings.md). An event that ends a gap, and begins or ends a tenant, gets a warning with the gap's times. Such a deletion is printed as found, and has `copied` in JSON.

**Test.** `TestAHistoryTellsOfAGapInWhichItsTenantCameOrWent` in `internal/operate/archive/follow`.

**Found by** an independent test, made by a model.
