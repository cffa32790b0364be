# 771. A bad certificate replaced a good one

**How it showed.** A running node took a renewed certificate that had expired, or was of another authority. No client could connect.

**Cause.** `Keys.Reload` checked only the identity.

**Fix.** It also checks the dates, and verifies the chain as a peer would. A node also refuses a whole folder of an authority that it did not trust, as `homeport certs` makes in the wrong place. A gateway may have any authority's certificate, so it is refused only one that leaves the authorities of its `ca.crt`.

**Cost.** To give a running gateway a certificate of another authority, change or remove its `ca.crt` too.

**Test.** `TestACertificateThatWouldNotWorkReplacesNone`.

**Found by** independent tests of the tools and of situations from other systems' public reports, made by a model.
