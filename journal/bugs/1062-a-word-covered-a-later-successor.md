# 1062. A word covered a successor that came after it

**How it showed.** East was truly told that its former machines were off. Within a minute it was cut off and replaced by copies, and then heard from the witness that it was retired. It accepted a `vouch region` that had no `former_machines_off`, though the copies might still have been writing.

**Cause.** The word stood for a minute, whatever happened meanwhile. It let the retired directory begin a new history, and was carried into that. `Overhear` gave it to each new leader too, but one leader was enough.

**Fix.** A retired directory drops a word that is older than its last lease (`retiredAfter`). The wait is listed, and `homeport recover` asks afresh.

**Cost.** One more word in that case.

**Tests.** `TestFormerMachinesOffDoesNotCoverALaterSuccessor`, and a planted bug. Two stories in `copied_founding_test.go` expected the wait that such a word led to, and now expect `both_forgot`.

**Found by** a reading of bug 1010's fix, made by a model.
