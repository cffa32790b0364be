# 156. `stranded show` gave an old record as current

**How it showed.** West owned a tenant, and wrote a record during a cut. `stranded show` gave East's older document as `current`, and said that a replay would undo nothing.

**Cause.** It asked the first region that answered.

**Fix.** It asks the region that owns the tenant and holds its lease (`reconcile.Inspect`), and warns if it cannot. `stranded list` and `export` read one region's ledger, and warn while its link is down.

**Test.** `stranded-in-a-cut.txtar` in `test/commands`.

**Cost.** A quorum read or two, and up to 3 s for a region that does not answer.

**Found by** an independent tester of the operator's tools, by reading.
