# 797. A tenant at the highest epoch could not be restored

**How it showed.** A tenant that was imported above epoch 2⁶² could not be restored into a new cluster.

**Cause.** A restore creates a tenant above its saved epoch, under the same limit as an import.

**Fix.** A restore may go 2⁶¹ higher.

**Cost.** One more field of a creation.

**What no fix can do.** A caller who uses that field to begin at the second limit has the same trouble. Epochs have 63
bits and a restore must go above the saved one, so any limit leaves a highest tenant. That breaks no promise: the
restore and its dry run name the tenant and fail, and `--tenant` restores it into one that was created by hand.

**Test.** `TestATenantWithTheHighestEpochsIsRestoredOrNamedByADryRun`.

**Found by** the project's own review, made by a model.
