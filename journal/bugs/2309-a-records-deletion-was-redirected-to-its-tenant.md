# 2309. A record's deletion was redirected to its tenant

**How it showed.** With a base URL that ended in a slash, `DELETE //v1/tenants/shop/records/..` was answered 307, to `/v1/tenants/shop`. Go's HTTP client followed that with an admin's token, and the tenant was deleted.

**Cause.** The guard against `ServeMux`'s tidying covered only paths that began with `/v1/`.

**Fix.** Every path that is not clean is refused, but for two folders that are listed. The only redirect left is from `/console` to `/console/`.

**Cost.** A program whose base URL ends in a slash, and whose library followed the redirects, is now refused with a message that says so.

**Test.** `TestNoPathIsRedirected`.

**Found by** a model, testing on real processes.
