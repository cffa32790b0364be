"""The client of Homeport.

It gives each write an idempotency key, retries within a deadline, goes around dead nodes and regions, keeps to one
cluster, and reads its own writes.

All of that is written once, as plans (`_plan`): generators that yield the requests to send and the pauses to make.
`_calls` has a plan for each method, on top of `_tokens`, which reads a session's own writes, and `_routing`, which
chooses nodes and retries. `Client` and `AsyncClient` only carry plans out. `api` has the types of the HTTP API.
"""

from . import api
from ._async import AsyncClient
from ._results import Page, Record, Saved
from ._sync import Client
from .errors import (
    ConflictError,
    DiskFullError,
    FencedError,
    ForbiddenError,
    HomeportError,
    IdempotencyMismatchError,
    InvalidError,
    LostError,
    NotCaughtUpError,
    NotFoundError,
    OverloadedError,
    OwnerUnreachableError,
    PreconditionFailedError,
    QuotaExceededError,
    StaleEpochError,
    StrandedError,
    TenantNotFoundError,
    TooLargeError,
    TrimmedError,
    UnauthenticatedError,
    UnavailableError,
    UnconfirmedError,
    WrongClusterError,
)

__all__ = [
    "AsyncClient",
    "Client",
    "ConflictError",
    "DiskFullError",
    "FencedError",
    "ForbiddenError",
    "HomeportError",
    "IdempotencyMismatchError",
    "InvalidError",
    "LostError",
    "NotCaughtUpError",
    "NotFoundError",
    "OverloadedError",
    "OwnerUnreachableError",
    "Page",
    "PreconditionFailedError",
    "QuotaExceededError",
    "Record",
    "Saved",
    "StaleEpochError",
    "StrandedError",
    "TenantNotFoundError",
    "TooLargeError",
    "TrimmedError",
    "UnauthenticatedError",
    "UnavailableError",
    "UnconfirmedError",
    "WrongClusterError",
    "api",
]
