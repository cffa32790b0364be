# 787. A force overwrote what the console had folded away

**How it showed.** A card showed five records, and a force overwrote a sixth that had changed. Values that differed in
spaces, or after 120 characters, looked the same. Eight fields that the write changed could also crowd out one that a
client had changed since.

**Cause.** The page chose what to show by position.

**Fix.** No record that has changed since is folded. The dialog repeats the comparison for the digest that it will
send, with whole documents where the changed fields are too many. Long values are cut around the places where they
part, spaces are kept, and invisible characters are escaped. If the API omits the current documents, the page offers
no force.

**Cost.** Such an item must be forced with `homeport stranded replay`.

**Test.** `TestTheLedgerShowsWhatADecisionWouldDo`, cases `the ninth record`, `many fields`, `values that look alike`
and `a useless force`.

**Found by** an independent test of the console, made by a model.
