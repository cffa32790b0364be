# 230. A copy reported a revocation for its original

**How it showed.** A node was cut off, and started again on another machine at the same address. A revocation was then acknowledged at once, and the original honoured the secret for up to 6 s more.
Ten of the first 200 seeds with copies showed it.

**Cause.** The controller keeps one contact for each name. The copy's report that it had the revocation ended the wait for the credential lease that the original had been given.

**Fix.** When another process greets the controller under a name, a revocation waits for the last lease that the name was given (`noteProcess` in `directory/credential_lease.go`).

**Test.** `TestARevocationWaitsOutTheOriginalOfANodeThatWasCopied`.

**Cost.** A revocation or a rotation that comes within about 7 s of a node's restart waits for the rest of that time.

**Found by** the simulator's copies.
