# 708. A word let an empty region serve

**How it showed.** West started on empty disks in a cut, and `recover` vouched for it. It denied its tenants, and created them again.

**Cause.** The directory refused a word only if it knew that the other region was empty too.

**Fix.** A directory that has never been confirmed, and has no older shards, takes no vouch and no order to take over (`refusesAlone`). It lists `not_founded`, and `recover` has the other region take over.

**Test.** `TestNoWordLetsAnEmptyRegionServeInACut`.

**Found by** an independent test of the tools, made by a model.
