# 2411. Python hid a write that was made

**How it showed.** `close()` under an `add` gave a bare `RuntimeError`. The `replay` of a deep document made the write, and raised `TooLargeError` with no doubt.

**Cause.** The first is [bug 2333](2333-closing-a-client-hid-a-write-that-was-made.md). In the second, the answer was parsed after the call had ended, so its error was not marked.

**Fix.** Those of 2333 and [2337](2337-one-document-stopped-a-consumer-of-the-feed.md). In both languages a write's answer is also parsed within the call, so one that a proxy has garbled leaves a doubt.

**Cost.** A write's answer is parsed twice.

**Test.** `TestACutHoldsOnlyTheCallsThatNeedTheLink` and `TestAGarbledAnswerLeavesTheOutcomeUnknown`, in `test/clients`.

**Found by** a model, testing on real processes.
