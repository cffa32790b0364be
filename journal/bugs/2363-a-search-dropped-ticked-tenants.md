# 2363. A search dropped the ticked tenants

**How it showed.** Tenants that had been ticked were left out of a move once the search or the page had changed. After the last page's tenants had moved, it said "No tenants here".

**Cause.** The selection was the ticked rows of the page on show. The page's offset was never held to the list's length.

**Fix.** The selection is every ticked tenant, through searches, pages, filters and other pages of the console, until a list shows that it has left the region.
The heading counts those that are not on show, and can untick all. The offset stops at the last page. The `/` key, which did nothing after a tick, reaches the search.

**Cost.** None.

**Test.** "a selection" and "the last page" in `TestThePagesKeepUpWithTheCluster`.

**Found by** a model, testing on real processes.
