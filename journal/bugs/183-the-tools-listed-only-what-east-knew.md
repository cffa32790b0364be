# 183. In a cut, the tools listed only what East knew

**How it showed.** In a cut, `homeport losses` said that no loss awaited an operator while West listed two, and `losses clear` cleared none and exited 0.
`takeovers` said that there had been none after West's, and `credential list` called a credential active that West had revoked.

**Cause.** The fix of [bug 144](144-the-list-of-losses-needed-east.md) asked both regions, and kept the first answer. `takeovers` asked only one.

**Fix.** The commands merge both lists (`AskForLists` in `internal/cli/session/regions.go`), and name a region that did not answer. A loss is open while either region lists it so, and is cleared in each that does.
A credential that one region has revoked is shown as revoked there only.

**A hole in the first fix.** It merged credentials by name. If each region had made or rotated one name in the cut, only East's was listed, though West's might be an admin's. Such a name now has a row for each region.
`credential rotate` took East's role too. If the roles or tenants differ, it now asks for `--region`.

**Test.** `test/commands/testdata/lists-in-a-cut.txtar`, and `TestALossIsOpenWhileEitherRegionListsItSo`.

**Cost.** `takeovers` too may wait 5 s for a region that cannot answer. Clearing a loss is recorded in both audit trails.

**Found by** an independent tester of the operator's tools, on real processes.
