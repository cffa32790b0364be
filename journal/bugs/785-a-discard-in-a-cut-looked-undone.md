# 785. A discard in a cut seemed not to have happened

**How it showed.** The discard took effect, but its card stayed open. "Discard all" stopped at the first write, and
said that it had discarded none. It also counted a write that had been superseded as discarded.

**Cause.** In a cut a discard is saved, and answered with an unknown outcome. The page took that for a refusal.

**Fix.** Every decision goes through one function, which reads the item again after any failure. An item that still
reads as open after an unknown outcome is shown as unknown, and a discard can be repeated until it is confirmed.
"Discard all" goes on, and counts confirmed, unconfirmed and unknown discards apart.

**Cost.** One more read after a failure.

**Test.** `TestTheLedgerShowsWhatADecisionWouldDo`, the three cases of discards, and the end of
`TestDiscardAllLeavesAWriteThatArrivesWhileItAsks` on real processes.

**Found by** an independent test of the console, made by a model.
