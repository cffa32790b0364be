# 941. A backup across a takeover left tenants out silently

**How it showed.** A backup began in a cut, and a takeover and a rejoin came while it ran. It lacked a stranded write and three tenants, and exited 0 with no warning.

**Cause.** Any higher epoch passed for having the listed write, and a missing tenant passed for a deleted one.

**Fix.** Each snapshot is read after the token from the listing. If that is stranded or lost, the backup has what is left of the tenant, and warns. If nothing is left, it names the tenant and fails.

**Cost.** None.

**Test.** `TestAnExportTellsWhatATakeoverUndidAndMixesNoTwoTenantsOfOneName`.

**Found by** an independent test of the tools, made by a model.
