# 87. An export of the ledger dropped line breaks

**How it showed.** A stranded document that was written over several lines came out of `homeport stranded export` on one. It was the same JSON, but not the bytes that were saved.

**The cause.** The command prints one line for each item, with the documents in it as JSON, and so removed their line breaks.

**The fix.** Such a document, or one with space around it, is also given as a string, as a backup does: `before_text`, `value_text` or `current_text`. Every command that prints an item as JSON does so.

**The test.** `TestAnExportedItemHasItsDocumentsExactly`, in `internal/cli/session`.

**What it cost.** Those documents are in the export twice.

**Found by** a developer or a second reader, during the work on other bugs. Which was not recorded.
