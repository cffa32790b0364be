# 112. An imported epoch did not fit its header

**How it showed.** An import may begin a tenant above any epoch up to a bound. At the bound, the tenant's epoch was 2⁶³ + 1. `Homeport-Epoch` refused that number, so no write over HTTP could name it, and it was no `int64`, as the OpenAPI document says that it is.

**Cause.** The bound was half of 64 bits, and HTTP has 63.

**Fix.** The bound is 2⁶².

**Test.** `TestAnyEpochThatATenantCanHaveCrossesHTTPExactly`, in `internal/node/api`.

**Cost.** An import above 2⁶² is refused.

**Found by** a developer or a second reader, during the work on other bugs. Which was not recorded.
