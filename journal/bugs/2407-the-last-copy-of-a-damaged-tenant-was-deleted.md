# 2407. The archive deleted its last copy of a damaged tenant

**How it showed.** A record was lost on every replica. Each new copy left its tenant out, and the older copies were deleted with the only sound version.

**Cause.** A copy counted as whole whatever it left out.

**Fix.** The last generation that has such a tenant stays until a later one has it.

**Cost.** That generation keeps its deleted tenants for as long.

**Test.** `TestTheLastCopyOfADamagedTenantIsKept`.

**Found by** a model, testing on real processes.
