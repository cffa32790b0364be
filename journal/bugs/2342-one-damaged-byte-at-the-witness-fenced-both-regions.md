# 2342. One damaged byte at the witness fenced both regions

**How it showed.** One byte of the witness's file turned East's present history into a retired one. After the witness restarted, neither region wrote until `homeport recover`.

**Cause.** The file had no checksum, and whatever parsed was believed. Nor had a node's `IDENTITY`, where a wrong digit could raise the cluster's required level.

**Fix.** The witness's file begins with a CRC-32, and is taken only if its bytes are exactly those that a release would write. Otherwise it counts as lost. The witness knows no feature level, so the checksum has a form that 0.4.0 reads and drops ([2425](2425-the-witness-forgot-its-histories-after-going-back.md)). `IDENTITY` has one from level 5. A node whose `IDENTITY` is damaged does not start, as before when it could not be parsed, since whose data it has is not known.

The other small files already had checksums: the log's secret, the disks' names and the saved cluster maps. A purge's ticket is only compared with the one that is wanted.

**Cost.** A file of an earlier release is believed once, unchecked.

**Test.** `TestNoDamagedByteOfTheHistoriesIsBelieved`, `TestNoDamagedByteOfAnIdentityIsBelieved`.

**Found by** a model, testing on real processes.
