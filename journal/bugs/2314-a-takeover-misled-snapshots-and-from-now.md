# 2314. A takeover misled a snapshot's reader, and a feed that began in a cut

**How it showed.** A later page of a snapshot said `stranded` to a caller whose own token was in force. A consumer that began with `from=now` in a cut got a reset after the takeover, or `trimmed` with `gap=fail`, in place of four later writes.

**Cause.** A later page is admitted by the token inside its cursor, and that token's refusal was passed on as the caller's. `from=now` begins past entries that have not crossed the link, and once those were stranded the place went stale.

**Fix.** A snapshot whose moment is stranded or lost is `trimmed`. A place that has been given nothing of its unsafe entries goes back to the fork offset, if its check shows the same incarnations, and follows the logs from there.

**Test.** `TestALaterPageIsNotToldOfAnothersStrandedWrite`. `TestFromNowOutlivesTheStrandingOfWhereItBegan` had demanded the reset, and now demands the write. `TestASnapshotOfWritesThatWereThenStrandedIsRefused` demands `trimmed`.

**Found by** a model, testing on real processes.
