# 2404. A mended tenant was restored stale

**How it showed.** A time at which a tenant was left out for a damaged record was refused, until the record was mended. It then gave records of long before, with exit 0.

**Cause.** The reader asked the generation's last file which tenants were left out, and read events only until just after the time.

**Fix.** It asks the last file that it reads. The deletion of a tenant that is left out is written as the end of a gap.

**Cost.** None.

**Test.** `TestATimeAtWhichATenantWasLeftOutStaysRefused`.

**Found by** a model, testing on real processes.
