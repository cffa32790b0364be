# 998. An older secret waited in a cut

**How it showed.** In a cut, a remote write with a secret from before a retried creation took 3 s, and was `unavailable`.

**Cause.** Only the owner judges such a secret's writes, and the fix of 955 held them for the link.

**Fix.** They are refused as any remote write is.

**Cost.** In a cut, the secret of a deleted tenant whose creation's key was used again learns that the other region owns the name. It learns no epoch.

**Test.** `TestACutRefusesTheRemoteWriteOfASecretFromBeforeARetriedCreation`.

**Found by** an independent test of the fix of 955, made by a model.
