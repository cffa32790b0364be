"""Allows a request that fits the schema to be `invalid` only for a cause that no schema can foresee."""

import re

import schemathesis

# What a refusal's detail may say, and the operations that may say it.
UNFORESEEABLE = {
    # Only the cluster knows what it gave out, and which nodes there are.
    "the token is damaged": "getRecord getRecords getTenant listRecords queryIndex",
    "the cursor is (damaged|not one)": "listAudit listCredentials listRecords listStranded listTenants queryIndex "
    "readChanges readLog summarizeStranded",
    "the mark is damaged": "readLog",
    "if_current must be an item's current_digest": "replay",
    "no node named .* has called|the peer address must be": "addNode",
    "a history is 16 hexadecimal digits": "vouch",
    "must be that region's status": "judge",
    "the index has only the fields": "queryIndex",
    "the bootstrap token is set in each node's configuration": "putCredential revokeCredential",
    "unix_ms must be": "failover vouch",
    # One field rules out another.
    "min is above max": "commit",
    'an index with "expire" must have one field': "createTenant putIndex",
    "the other region can be asked only": "getTenant",
    "give snapshot with every page": "listRecords queryIndex",
    "give only one of owner and deleted": "listTenants",
    "former_machines_off does not go with": "vouch",
    "partition must be I/N": "readChanges",
    # The schema has only a string, or takes 1.0 for an integer.
    "must be [*] alone, or ETags in quotes": "getRecord",
    "(eq|start|end) must be a JSON": "queryIndex",
    "the index's name must be": "createTenant",
    "must be a 64-bit integer|cannot be a JSON number": "commit failover setQuota vouch",
}


@schemathesis.check
def refused_only_for_a_listed_cause(
    _: schemathesis.CheckContext, response: schemathesis.Response, case: schemathesis.Case
) -> None:
    """Fail on any other 400."""
    if response.status_code != 400 or case.meta is None or not case.meta.generation.mode.is_positive:
        return
    operation = case.operation.definition.raw["operationId"]
    detail = response.json()["detail"]
    if not any(operation in those.split() and re.search(cause, detail) for cause, those in UNFORESEEABLE.items()):
        raise AssertionError(f"{operation} refused a request that fits its schema: {detail}")
