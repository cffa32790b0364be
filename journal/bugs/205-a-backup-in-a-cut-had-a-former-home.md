# 205. A backup in a cut had a former home

**How it showed.** West owned a tenant whose home was East. In a cut, the tenant was moved to West, which changed only its home. A backup that reached both regions saved East as the home, with no warning, and a restore created it there.

**Cause.** Each tenant is read from the region with the later epoch and `seq`. A change of home raises neither, and a tie went to East.

**Fix.** A tie goes to the tenant's owner (`sources` in `operate/archive/export.go`).

**Test.** `TestAnExportInACutHasTheHomeThatTheOwnerHas` in `test/commands`.

**Cost.** None. Tenants that West owns are now read from West.

**Found by** an independent tester of the operator's tools, on real processes.
