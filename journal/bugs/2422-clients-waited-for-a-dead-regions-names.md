# 2422. The clients waited for a dead region's names

**How it showed.** East died with its nameservers. Python and TypeScript spent a call's whole 30 s on East's three names, and never asked West.

**Cause.** The fix of [2336](2336-the-clients-waited-for-the-wrong-things.md) gave a lookup until the call's deadline, so that one silent nameserver would fail no call.

**Fix.** A lookup gets 6 s, which outlasts one silent nameserver, and the node then counts as silent. The lookup goes on, and a later attempt uses its result.

**Cost.** The first calls take 12 s to leave such a region.

**Test.** `test_a_name_that_is_never_found_is_left`, and its like in TypeScript.

**Found by** a model that tried to break that fix, on real processes.
