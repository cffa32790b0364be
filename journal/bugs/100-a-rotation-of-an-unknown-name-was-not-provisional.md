# 100. A rotation of a name that the region lacks is not called provisional

Still open.

**How it showed.** In [the check of the promises](../../docs/promise-verdicts.md), East had been founded a second time. A credential was made at one founding, and rotated with a `PUT` at the other. The answer was 200, without `provisional`,
and nodes of East honoured the old secret until the two met. A plain cut shows the same, if the name is made in one region and rotated in the other.

**Cause.** One request both makes and rotates a credential. A directory that lacks the name sees nothing to end, so it does not wait for the other region (`spread` in `directory/credential_lease.go`), and its answer is that of a rotation which both regions have.
`homeport credential rotate` looks the name up first, so it is a caller of the API who is misled.

**Test.** `TestARotationOfANameThatTheRegionLacksIsProvisional`, in `internal/core`, is expected to fail.
