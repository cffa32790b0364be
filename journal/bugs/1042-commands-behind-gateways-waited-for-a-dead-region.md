# 1042. Commands behind gateways waited for a dead region

**How it showed.** The cluster's file listed gateways. East's nodes were dead, and West had taken over. `import` and
`restore` made their writes, and failed 30 s later. `stranded list` and `stranded summary` took a minute. With only
East's gateway listed, `stranded replay --all` began its replay, and ended as `invalid`.

**Cause.** A gateway keeps a status in its own region ([bug 43](43-a-gateway-answered-for-the-wrong-region.md)), and
could not tell that a Go client's unpinned one was free to move. It held each attempt for 10 s, so the client's time
ended before it tried West. And commands pinned their questions about an operation, which needs an address there.

**Fix.** `Client.Status` sets `either_region` unless it is pinned, and a gateway then treats it as the client does.
Commands follow an operation by its id alone, which names its region.

**Rejected.** A gateway could let every status without `only_in` move. But other callers, and the Go client of 0.2.0,
never send that, and would take West's status for East's.

**Cost.** One field of `StatusRequest`.

**What stands.** `backup`, `export`, `import` and `restore` rest on quorum reads in named regions, and ask those that
their file lists. With only a dead region's gateway listed they fail, as they do with only its nodes. An import or a
restore may by then have written, and says that it could not confirm that. None reports what it has not seen.

**Test.** `TestOnlyAPinnedCallDiesWithItsRegion`.

**Found by** an independent test of the clients, made by a model.
