# 1721. A restore within a gap missed an index or a quota

**Fixed.** It gave a wrong answer.

**How it showed.** The archive was stopped for longer than the logs reach. Meanwhile a tenant got an index or a quota, and no write. `restore --at` a later time within the gap succeeded, without that index or quota.

**Cause.** After a gap the feed gives an unwritten tenant only its settings, with no date. The restore took them for a change at the gap's end. It also took an undated copy with an unchanged token as proof that nothing had happened.

**Fix.** Any undated copy, deletion or settings ends a gap (`Event.EndsGap`), and every time within that gap is refused, whatever the event holds.

**Not chosen.** Comparing the settings at both ends would spare idle tenants, but miss a change that was taken back. The refusal costs little: it names the last time before the gap, at which an idle tenant has the same records.

**What remains.** A tenant that had no write in a missing or damaged file is still restored past it, with a warning that a change of settings would be missed.

**Test.** `TestAQuotaThatWasSetInAGapIsNotMissed` in `internal/operate/archive/follow`. Its model of the feed had not given undated settings, and now does. `TestAGapIsRefusedForEveryTenant` replaces a test which demanded that an idle tenant be restored.

**Found by** an independent test, made by a model.
