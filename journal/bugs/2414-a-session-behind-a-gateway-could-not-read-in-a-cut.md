# 2414. A session behind a gateway could not read in a cut

**How it showed.** A Python or TypeScript client had only East's gateway, and two tokens for a tenant of West's. In a cut it could write, but every read failed.

**Cause.** As in [bug 770](770-a-read-failed-at-once-in-a-drain.md): West answered the read, and East the question about the earlier token. HTTP cannot pin a request to a region.

**Fix.** The question is asked once more with `latest`, which reaches the owner. Its answer counts only if it is from the region that answered the read, as before.

**Cost.** One more request, once for each earlier token.

**Test.** `TestBehindAGatewayTheOwnerIsAskedAboutAnEarlierWrite`, in `test/clients`.

**Found by** a model, testing on real processes.
