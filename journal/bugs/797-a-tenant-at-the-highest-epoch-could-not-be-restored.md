# 797. A tenant at the highest epoch could not be restored

**How it showed.** A tenant that was imported above epoch 2⁶² could not be restored into a new cluster.

**Cause.** A restore creates a tenant above its saved epoch, under the same limit as an import.

**Fix.** A restore may go 2⁶¹ higher.

**Cost.** One more field of a creation. A caller who uses it to begin at that second limit has the same trouble.

**Test.** `TestATenantWithTheHighestEpochsIsRestoredOrNamedByADryRun`.

**Found by** the project's own review, made by a model.
