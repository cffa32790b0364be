# 1101. A survivor with no tenants passed for a new cluster

**How it showed.** In a cut, East created a tenant, a backup saved it, and East deleted it. East died, and West took over. A restore of the whole backup brought the tenant back.

**Cause.** A restore creates no missing tenant while a deposed region is away, since that may have deleted it. It made an exception for a cluster that had only tenants of its own making, and so for one that had none.

**Fix.** The exception is gone. No narrower one is safe: even in a new cluster, the dead region may have restored a tenant and then deleted it.

**Cost.** If a region dies while a cluster is being rebuilt, the remaining tenants wait for its rejoin, or must be named with `--tenant`.

**Test.** `TestASurvivorWithNoTenantsRestoresNoneThatTheDeadRegionDeleted`.

**Found by** a review of the fix of 980, made by a model.
