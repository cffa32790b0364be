# 727. A backup mixed two tenants of one name

**How it showed.** A name was deleted and used again during a backup. The file had the new tenant's records, under the old one's home and quota.

**Cause.** The tenant's line came from the listing, and any higher epoch passed for a later state of that tenant.

**Fix.** The listing gives the token of each tenant's last write, and the snapshot is read after it. No later tenant accepts that token, so the backup has neither.

**Cost.** A token for each tenant of a quorum listing.

**Test.** `TestAnExportTellsWhatATakeoverUndidAndMixesNoTwoTenantsOfOneName`.

**Found by** situations from other systems' public reports, made by a model.
