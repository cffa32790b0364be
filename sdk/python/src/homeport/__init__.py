"""The client of Homeport.

It gives each write an idempotency key, retries within a deadline, goes around dead nodes and regions, keeps to one
cluster, and reads its own writes.

All of that is written once, as plans (`_plan`): generators that yield each wait, for a socket or a pause.
`_calls` has a plan for each method, on top of `_tokens`, which reads a session's own writes, and `_routing`, which
chooses nodes and retries. That sends each attempt through `_transport`. `Client` and `AsyncClient` only do the waiting.
`api` has the types of the HTTP API.
"""

from . import api
from ._async import AsyncClient
from ._json import Numeral
from ._results import Page, Record, Saved
from ._sync import Client
from .errors import (
    ClosedError,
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
    "ClosedError",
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
    "Numeral",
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
