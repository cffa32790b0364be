# 2311. A tenant's token could end its numbers

**How it showed.** One commit over gRPC with `restores_above` near 2^53 was taken from a tenant's own token. Every later `next` failed, and the tenant's backup could not be restored.

**Cause.** A role was judged by a request's kind alone.

**Fix.** `Request.Roles` also looks at the fields. We went through every field of the requests that a tenant, an application or a reader may send. Three are for the operator's tools: `restores_above` and a creation's `restores` need an admin, and `for_archive` needs a token that may read every tenant. `unless_deleted` and `unless_region_away` only add a refusal. `number`, `deleted_by`, `scope` and `bearer` were already refused or overwritten.

**Cost.** `homeport restore` needs an admin's token, also for tenants that have no quota.

**Test.** `TestTheFieldsOfTheOperatorsToolsNeedTheirRoles`.

**Found by** a model, testing on real processes.
