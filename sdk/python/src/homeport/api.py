"""The types of the HTTP API. Generated from its OpenAPI document by `make sdk-types`: do not edit."""

from __future__ import annotations

from typing import Any, Literal, NotRequired, TypeAlias, TypedDict


class AuditRecord(TypedDict):
    action: str
    actor: str
    detail: str
    unix_ms: int


Id: TypeAlias = str


class ClearLosses(TypedDict):
    ids: list[Id]


Resolve: TypeAlias = str


class Concern(TypedDict):
    region: Literal["east", "west", "both"]
    text: str


class Credential(TypedDict):
    created_unix_ms: int
    name: str
    revoked: bool
    role: str
    tenant: NotRequired[str]
    tenant_first_home: Literal["east", "west"] | None


class CredentialToPut1(TypedDict):
    role: Literal["tenant"]
    secret: NotRequired[str | None]
    """
    The bearer token. Leave it out to get a random one.
    """
    tenant: str
    """
    The one tenant that the role tenant may use.
    """


class CredentialToPut2(TypedDict):
    role: Literal["admin", "application", "reader"]
    secret: NotRequired[str | None]
    """
    The bearer token. Leave it out to get a random one.
    """
    tenant: NotRequired[Literal[""] | None]
    """
    The one tenant that the role tenant may use.
    """


CredentialToPut: TypeAlias = CredentialToPut1 | CredentialToPut2


class Done(TypedDict):
    provisional: NotRequired[bool]


class EpochChange(TypedDict):
    after_seq: int
    cause: str
    epoch: int
    owner: Literal["east", "west"] | None
    unix_ms: int


class Failback(TypedDict):
    to: Literal["east", "west"]


class FailedOp(TypedDict):
    etag: str | None
    """
    The record's, or null if there is no record.
    """
    key: str
    op: int
    """
    Its index in the commit.
    """
    reason: NotRequired[Literal["etag", "if", "min", "max", "missing", "type", "overflow", "unique"]]
    """
    Absent only while a node of 0.3.0 runs.
    """


Failover = TypedDict(
    "Failover",
    {
        "confirm_down": NotRequired[bool],
        "dry_run": NotRequired[bool],
        "from": Literal["east", "west"],
        "unix_ms": NotRequired[int],
        "witness_stopped": NotRequired[bool],
    },
)


FailoverPlan = TypedDict(
    "FailoverPlan",
    {
        "events_at_risk": int,
        "events_counted": bool,
        "from": Literal["east", "west"] | None,
        "from_alive": bool,
        "from_urls": list[str],
        "needs_confirm_down": bool,
        "needs_witness_stopped": bool,
        "seconds_at_risk": float,
        "tenant_names": list[str],
        "tenants": int,
        "warnings": list[str],
    },
)


class Index(TypedDict):
    detail: NotRequired[str]
    expire: bool
    fields: list[str]
    keys: NotRequired[list[str]]
    name: str
    prefix: str
    state: Literal["building", "ready", "failed"]
    unique: bool


Field: TypeAlias = str


class IndexDefinition(TypedDict):
    expire: NotRequired[bool]
    """
    With one field: its numbers are Unix seconds, and each record is deleted within a minute after its time.
    """
    fields: list[Field]
    prefix: NotRequired[str]
    """
    At most 256 bytes of UTF-8, with no control character.
    """
    unique: NotRequired[bool]


class Indexes(TypedDict):
    items: list[Index]
    next: str | None


class InitResponse(TypedDict):
    founded: bool


class Link(TypedDict):
    backlog_events: int
    catch_up_seconds: float
    lag_seconds: float
    lag_unknown: bool
    up: bool


class ListAuditResponse(TypedDict):
    items: list[AuditRecord]
    next: str | None


class ListCredentialsResponse(TypedDict):
    items: list[Credential]
    next: str | None


class LogName(TypedDict):
    name: str


class LogNames(TypedDict):
    items: list[LogName] | None
    next: str | None


class LossWindow(TypedDict):
    after_offset: int
    from_unix_ms: int
    log: str
    to_unix_ms: int


Tenant1: TypeAlias = str


class Move(TypedDict):
    tenants: list[Tenant1]
    to: Literal["east", "west"]


class NewQuota(TypedDict):
    max_bytes: int | None


class Node(TypedDict):
    copies: int
    copies_behind: int
    directory: bool
    disk_free_bytes: int
    disk_total_bytes: int
    grpc: str
    http: str
    leaders: int
    name: str
    newest_level: int
    peer: str
    state: str
    version: str
    zone: str


class NodeToAdd(TypedDict):
    peer: NotRequired[str | None]
    """
    The node's peer address. Not needed if it is running.
    """


class NodeTraffic(TypedDict):
    cpu_seconds: float
    memory_bytes: int
    node: str
    read_p99_ms: float
    reads: int
    refused: int
    write_p99_ms: float
    writes: int


PutOp = TypedDict(
    "PutOp",
    {
        "if": NotRequired[dict[str, Any]],
        "if_match": NotRequired[str],
        "if_none_match": NotRequired[Literal["*"]],
        "put": str,
        "value": Any,
    },
)


DeleteOp = TypedDict(
    "DeleteOp",
    {
        "delete": str,
        "if": NotRequired[dict[str, Any]],
        "if_match": NotRequired[str],
        "if_none_match": NotRequired[Literal["*"]],
    },
)


AddOp = TypedDict(
    "AddOp",
    {
        "add": str,
        "by": int,
        "if": NotRequired[dict[str, Any]],
        "if_match": NotRequired[str],
        "if_none_match": NotRequired[Literal["*"]],
        "max": NotRequired[int],
        "min": NotRequired[int],
        "path": str,
    },
)


MergeOp = TypedDict(
    "MergeOp",
    {
        "if": NotRequired[dict[str, Any]],
        "if_match": NotRequired[str],
        "if_none_match": NotRequired[Literal["*"]],
        "merge": str,
        "value": Any,
    },
)


CheckOp = TypedDict(
    "CheckOp",
    {
        "check": str,
        "if": NotRequired[dict[str, Any]],
        "if_match": NotRequired[str],
        "if_none_match": NotRequired[Literal["*"]],
    },
)


NextOp = TypedDict(
    "NextOp",
    {
        "if": NotRequired[dict[str, Any]],
        "if_match": NotRequired[str],
        "if_none_match": NotRequired[Literal["*"]],
        "into": NotRequired[str],
        "next": str,
        "number": NotRequired[int],
        "path": NotRequired[str],
    },
)


Op: TypeAlias = PutOp | DeleteOp | AddOp | MergeOp | CheckOp | NextOp


class OpResult(TypedDict):
    value: NotRequired[int]


class Operation(TypedDict):
    conflicting: NotRequired[int]
    detail: str
    done: int
    id: str
    kind: str
    purged: NotRequired[bool]
    started_unix_ms: int
    state: str
    tenant: NotRequired[str]
    total: int


class Problem(TypedDict):
    code: Literal[
        "invalid",
        "unauthenticated",
        "forbidden",
        "tenant_not_found",
        "not_found",
        "stale_epoch",
        "idempotency_mismatch",
        "conflict",
        "stranded",
        "lost",
        "trimmed",
        "precondition_failed",
        "too_large",
        "overloaded",
        "owner_unreachable",
        "fenced",
        "not_caught_up",
        "unavailable",
        "disk_full",
        "quota_exceeded",
    ]
    """
    Why the request was refused.
    """
    detail: str
    """
    What happened, and what to do next.
    """
    epoch: NotRequired[int]
    """
    The current epoch, with stale_epoch. With not_found, that of the prefix that lacks the record; with stranded or lost, of the prefix that survives.
    """
    failed: NotRequired[list[FailedOp]]
    """
    With precondition_failed: each operation that its record does not allow.
    """
    outcome: NotRequired[Literal["not_applied", "unknown"]]
    """
    Of a write. not_applied: this attempt never will be. unknown: it may be; retry with the same Idempotency-Key.
    """
    owner: NotRequired[Literal["east", "west"]]
    """
    The current owner, with stale_epoch.
    """
    provisional: NotRequired[bool]
    """
    With stranded, until the deposed region has rejoined: a rival takeover, or the loss of the survivor's disks, could still put the write back in force.
    """
    status: int
    title: str
    token: NotRequired[str]
    """
    What Homeport-Token has. With lost, of a log: the mark to go on with.
    """


Key: TypeAlias = str
"""
At most 256 bytes of UTF-8, with no control character.
"""


class Reads(TypedDict):
    keys: list[Key]


class Record(TypedDict):
    absent: NotRequired[bool]
    etag: NotRequired[str]
    key: str
    value: NotRequired[Any]
    """
    Any JSON document.
    """


class Replay(TypedDict):
    force: NotRequired[bool]
    """
    Replay even over records that have changed since. It passes no guard.
    """
    if_current: NotRequired[str]
    """
    The item's current_digest. Replay only if its records still hold the documents that came with that, even by force.
    """


class Replays(TypedDict):
    tenant: NotRequired[str]
    """
    Only this tenant's writes.
    """


class Route(TypedDict):
    copies: list[int]


class RouteNode(TypedDict):
    down: bool
    grpc: str
    http: str
    name: str


class RoutesResponse(TypedDict):
    catching_up: bool
    nodes: list[RouteNode]
    region: Literal["east", "west"] | None
    shards: list[Route]
    via_gateway: bool


class Secret(TypedDict):
    provisional: NotRequired[bool]
    """
    The other region has not yet recorded the end of the old secret.
    """
    secret: str
    """
    The bearer token. It is not kept, and cannot be shown again.
    """


class ShardStatus(TypedDict):
    alarm: str
    backlog_events: int
    bytes: int
    catch_up_seconds: float
    catching_up: bool
    creations_open: int
    draining_seconds: float
    exact_term: int
    handovers_pending: bool
    history: str
    lag_seconds: float
    leader: str
    linked: bool
    log_reach_seconds: float
    logs_trimmed: bool
    losses_open: int
    missing_events: int
    raft_term: int
    requests: int
    ruler: Literal["east", "west"] | None
    settled: bool
    shard: int
    stalled: bool
    state: str
    stranded_complete: bool
    stranded_open: int
    takeover_id: int
    tenants: int
    tenants_away: int
    tenants_in_transit: int
    tenants_in_transit_names: list[str]
    tenants_owned: int
    term: int
    writable: bool


class StatusesToJudge(TypedDict):
    east: Any
    """
    East's answer to GET /v1/status, or a string that says why it gave none.
    """
    west: Any
    """
    West's, likewise.
    """


class StrandedOp(TypedDict):
    before: Any
    """
    Any JSON document.
    """
    current: Any
    """
    Any JSON document.
    """
    if_absent: NotRequired[bool]
    if_match: NotRequired[str]
    key: str
    null_documents: NotRequired[list[str]]
    value: Any
    """
    Any JSON document.
    """


class StrandedSummary(TypedDict):
    clean: int
    conflicting: int
    open: int
    superseded: NotRequired[int]
    tenant: str
    unjudged: NotRequired[int]


class SummarizeStrandedResponse(TypedDict):
    complete: bool
    items: list[StrandedSummary]
    next: str | None


class TableDigest(TypedDict):
    digest: str
    table: str


Takeover = TypedDict(
    "Takeover",
    {
        "complete": bool,
        "from": Literal["east", "west"] | None,
        "loss_windows": list[LossWindow],
        "reason": str,
        "stranded_writes": int,
        "tenants": int,
        "term": int,
        "undone_creations": int,
        "undone_moves": int,
        "undone_quotas": int,
        "undone_settings_of": list[str],
        "unix_ms": int,
    },
)


class Tenant(TypedDict):
    bytes: int
    epoch: int
    first_home: Literal["east", "west"] | None
    history: NotRequired[list[EpochChange]]
    home: Literal["east", "west"] | None
    index_bytes: NotRequired[int]
    indexes: NotRequired[list[Index]]
    max_bytes: int | None
    own_quota: bool
    owner: Literal["east", "west"] | None
    records: int
    seq: int
    shard: int
    tenant: str
    token: NotRequired[str]
    unconfirmed: NotRequired[bool]


class TenantDigest(TypedDict):
    ledger_digest: str
    records: int
    records_digest: str
    tables: list[TableDigest]
    tenant: Tenant


class TenantToCreate(TypedDict):
    home: Literal["east", "west"]
    indexes: NotRequired[dict[str, IndexDefinition]]


class Verdict(TypedDict):
    advice: list[str] | None
    """
    What to do next.
    """
    concerns: list[Concern] | None
    """
    Everything that needs attention.
    """
    headline: str
    """
    The gravest thing that is true.
    """
    runbook: str
    """
    The name of a page in docs/runbooks, or empty.
    """
    taken_over: Literal["east", "west", ""]
    """
    The region that owns no tenant, though it may not know yet.
    """
    tone: Literal["good", "warn", "bad"]
    well: bool
    """
    The regions serve, are linked and have caught up.
    """


class Versions(TypedDict):
    available_level: int
    awaited: list[str]
    feature_level: int
    required_level: int
    running: list[str]


Vouch = TypedDict(
    "Vouch",
    {
        "accept_risk": Literal[True],
        "for": Literal["region", "disks", "replaced", "damage", "recovery", "fork", "credentials"],
        "former_machines_off": NotRequired[bool],
        "histories": NotRequired[list[str] | None],
        "unix_ms": NotRequired[int],
    },
)


class Wait(TypedDict):
    code: str
    detail: str
    history: str
    shard: int | None


class Change(TypedDict):
    by: NotRequired[str]
    epoch: NotRequired[int]
    expired: NotRequired[bool]
    kind: Literal["reset", "records", "write", "deleted"]
    ops: NotRequired[list[Op]]
    replay_of: NotRequired[str]
    seq: NotRequired[int]
    tenant: str
    token: NotRequired[str]
    unix_ms: NotRequired[int]


class ChangesResponse(TypedDict):
    behind: bool
    caught_up: bool
    damaged: NotRequired[list[str]]
    items: list[Change]
    lag_seconds: float
    next: str
    unconfirmed: NotRequired[bool]
    undone: bool


class Commit(TypedDict):
    ops: list[Op]
    resolves: NotRequired[list[Resolve]]
    """
    Items it closes.
    """


class CommitResponse(TypedDict):
    epoch: int
    etag: NotRequired[str]
    results: NotRequired[list[OpResult]]
    seq: int
    span: str
    token: str


class DigestResponse(TypedDict):
    by_tenant: NotRequired[list[TenantDigest]]
    differing_replicas: NotRequired[list[str]]
    digest: str
    records: int
    tables: list[TableDigest]
    tenants: int
    unconfirmed: NotRequired[bool]
    unread_replicas: NotRequired[list[str]]


class GetManyResponse(TypedDict):
    epoch: int
    items: list[Record]
    seq: int
    token: str
    unconfirmed: NotRequired[bool]


class ListNodesResponse(TypedDict):
    items: list[Node]
    next: str | None


class ListOperationsResponse(TypedDict):
    items: list[Operation]
    next: str | None


class ListResponse(TypedDict):
    epoch: int
    items: list[Record]
    next: str | None
    seq: int
    token: str
    unconfirmed: NotRequired[bool]


class ListTakeoversResponse(TypedDict):
    items: list[Takeover]
    next: str | None


class ListTenantsResponse(TypedDict):
    items: list[Tenant]
    next: str | None


class LogEntry(TypedDict):
    cut: int
    epoch: NotRequired[int]
    erased: NotRequired[bool]
    expired: NotRequired[bool]
    kind: str
    offset: int
    ops: NotRequired[list[Op]]
    seq: NotRequired[int]
    stranded: bool
    tenant: NotRequired[str]
    tenants: NotRequired[list[Tenant]]
    term: int
    unix_ms: int


class Loss(TypedDict):
    cause: str
    cleared: bool
    cleared_by: NotRequired[str]
    cleared_unix_ms: NotRequired[int]
    id: str
    region: Literal["east", "west"] | None
    tenants: list[str]
    window: LossWindow


class ReadLogResponse(TypedDict):
    end: int
    items: list[LogEntry]
    mark: str
    next: str | None
    unconfirmed: NotRequired[bool]


class StatusResponse(TypedDict):
    alarms: list[str]
    catching_up: bool
    copies_behind: int
    creations_open: int
    deposed: Literal["east", "west"] | None
    history: str
    link: Link
    log_reach_seconds: float
    losses_open: int
    nodes_silent: list[str]
    nodes_unused: list[str]
    region: Literal["east", "west"] | None
    shard_count: int
    shards: NotRequired[list[ShardStatus]]
    shards_silent: int
    shards_stalled: int
    state: str
    stranded_complete: bool
    stranded_open: int
    tenants: int
    tenants_away: int
    tenants_in_transit: int
    tenants_in_transit_names: list[str]
    tenants_owned: int
    term: int
    traffic: list[NodeTraffic]
    versions: Versions
    waits: list[Wait]
    witness: str
    witness_answers: bool
    witness_keeps_no_file: bool


class StrandedWrite(TypedDict):
    asked: NotRequired[list[Op]]
    before_omitted: NotRequired[bool]
    before_unknown: NotRequired[bool]
    conflict: Literal["written", "unknown", "earlier", "key", "tenant", "quota", "guard"] | None
    conflict_key: NotRequired[str]
    current_digest: NotRequired[str]
    current_omitted: NotRequired[bool]
    emptied: NotRequired[bool]
    epoch: int
    force_refusal: NotRequired[str]
    home: NotRequired[Literal["east", "west"]]
    id: str
    idempotency_key: str
    incomplete: NotRequired[bool]
    kind: Literal["write", "creation"]
    made: NotRequired[CommitResponse]
    may_be_in_force: NotRequired[bool]
    ops: list[StrandedOp]
    outcome_unknown: NotRequired[bool]
    resolved_by: NotRequired[str]
    resolved_unix_ms: NotRequired[int]
    resolves: NotRequired[list[str]]
    seq: int
    state: Literal["open", "replayed", "discarded", "superseded"] | None
    tenant: str
    term: int
    token: str
    written_unix_ms: int


class ListLossesResponse(TypedDict):
    items: list[Loss]
    next: str | None


class ListStrandedResponse(TypedDict):
    complete: bool
    items: list[StrandedWrite]
    next: str | None
