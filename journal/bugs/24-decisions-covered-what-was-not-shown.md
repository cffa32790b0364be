# 24. Decisions on the ledger covered what was not shown

**How it showed.**

- The console's "Discard all" discarded a write that reached the ledger while its dialog was open.
- "Replay anyway" overwrote a document that was newer than the one on the page.
- A put of the document `null` was shown as a delete.
- `homeport stranded replay ID2 ID1 --force` ended on the older write.

**Cause.** "Discard all" listed the writes after the operator had agreed. A forced replay could not say what it expected to overwrite. The API's JSON has `null` both for no document and for that document. The command took ids in the order given.

**Fix.** The dialog lists the open writes first, says how many they are and how many the page does not show, and decides only those. An open item has a `current_digest` of the documents that it shows, and a replay that names it
in `if_current` is refused if they have changed. The shard checks that as it applies the replay, so there is no gap. An op names its `null_documents`. Ids are sorted as the ledger sorts them.

**Tests.** `test/console/decisions_test.go` and `test/commands/testdata/replay-order.txtar`.

**Cost.** Three fields were added to the API, and listing an open item hashes its current documents. An item whose current documents are too large to show has no digest, and the page says that it does not show them.

**Found by** an independent review of `cd3f5b49`.
