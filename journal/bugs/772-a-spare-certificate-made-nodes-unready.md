# 772. A spare certificate made every node unready

**How it showed.** All nodes failed `/readyz` in one second, when a certificate that no chain needed expired at the end of `tls.crt`.

**Cause.** The expiry was the earliest in the file.

**Fix.** It is that of the path to an authority which lasts longest.

**Cost.** Where a gateway's folder has no such authority, only its certificate and that one's issuer count.

**Test.** `TestASpareCertificateDoesNotCountForTheExpiry`.

**Found by** an independent test of situations from other systems' public reports, made by a model.
