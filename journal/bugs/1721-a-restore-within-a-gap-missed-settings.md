# 1721. A restore within a gap missed an index or a quota

**Fixed.** It gave a wrong answer.

**How it showed.** The archive was stopped for longer than the logs reach. Meanwhile a tenant got an index or a quota, and no write. `restore --at` a later time within the gap succeeded, without that index or quota.

**Cause.** After a gap the feed gives an unwritten tenant only its settings, with no date. The restore took them for a change at the gap's end. It also took an undated copy with an unchanged token as proof that nothing had happened.

**Fix.** Any undated copy, deletion or settings ends a gap (`Event.EndsGap`), and every time within that gap is refused, whatever the event holds.

**Not chosen.** Comparing the settings at both ends would spare idle tenants, but miss a change that was taken back. The refusal costs little: it names the last time before the gap, at which an idle tenant has the same records.

**Later.** [A lost file could hide a setting too](1764-a-restore-past-a-lost-file-can-miss-a-setting.md).

**Test.** `TestAQuotaThatWasSetInAGapIsNotMissed` in `internal/operate/archive/follow`. Its model of the feed had not given undated settings, and now does. `TestAGapIsRefusedForEveryTenant` replaces a test which demanded that an idle tenant be restored.

**Found by** an independent test, made by a model.
