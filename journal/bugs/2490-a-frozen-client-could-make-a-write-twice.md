# 2490. A frozen client could make a write twice

**How it showed.** It did not, outside our tests. A Python or TypeScript process that was frozen for an hour between two attempts would send the second, after its idempotency key had expired.

**Cause.** The deadline and the key's 55 minutes were checked before a pause, and not after it.

**Fix.** A doubt shortens the call's one deadline to those 55 minutes. That is checked after each pause, and again once the connection is open.

The monotonic clock may stand still while a whole machine sleeps, so all three clients ask the calendar too before they retry.

**Cost.** A calendar that steps forward by 55 minutes ends a write in doubt early, with its outcome unknown.

**Test.** `test_a_process_that_was_frozen_for_an_hour_repeats_no_write`, the same in `waits.test.ts`, and `TestAWriteInDoubtIsNotRepeatedAfterAnHoursSleep`.

**Found by** a model, by reading.
