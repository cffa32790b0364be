# 996. A force overwrote a change that its dialog hid

**How it showed.** A long value had changed in two places since the takeover. The console's dialog showed only the first, and its force overwrote both.

**Cause.** An excerpt keeps only the place where two texts first part.

**Fix.** If a long value has changed since, the dialog shows the whole documents, and the card says that there may be more.

**Cost.** None.

**Test.** Case `a long value` of `TestTheLedgerShowsWhatADecisionWouldDo`.

**Found by** an independent test of the console, made by a model.
