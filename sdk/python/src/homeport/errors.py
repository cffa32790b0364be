"""What a call can raise: a class for each code of the API, and three for what the client finds itself."""

from collections.abc import Mapping
from typing import Any

from . import api

_BY_CODE: dict[str, type["HomeportError"]] = {}


class HomeportError(Exception):
    """A call has failed, through all its retries."""

    code = ""
    """The API's code, such as `precondition_failed`."""

    def __init__(self, detail: str, problem: Mapping[str, Any] | None = None) -> None:
        super().__init__(detail)
        self.detail = detail
        self.problem = problem or {}
        """The whole refusal as the node sent it: see `api.Problem`. It is empty if the error is the client's own."""
        self.code = self.problem.get("code", self.code)
        self.outcome_unknown = False
        """Some attempt at the write may have been applied, or may yet be. That can be so with any code."""
        self.idempotency_key: str | None = None
        """The write's key. Repeat the write with it, within the hour, to have it made exactly once."""
        self.request_id: str | None = None
        """Finds the refused attempt in the servers' logs and spans. It is None if no node has answered."""
        self.unconfirmed = False
        """The refusal came from a region that may have been taken over."""

    def __init_subclass__(cls) -> None:
        _BY_CODE.setdefault(cls.code, cls)

    def __str__(self) -> str:
        doubt = " (the write may have been applied)" if self.outcome_unknown else ""
        return f"{self.code}: {self.detail}{doubt}"


def from_problem(problem: Mapping[str, Any]) -> HomeportError:
    """Return the error for a node's refusal. A code of a later release gives the base class."""
    return _BY_CODE.get(problem["code"], HomeportError)(problem["detail"], problem)


class PreconditionFailedError(HomeportError):
    """A condition or a bound does not hold."""

    code = "precondition_failed"

    @property
    def failed(self) -> list[api.FailedOp]:
        """Each operation of the commit that its record does not allow."""
        return list(self.problem.get("failed", ()))


class InvalidError(HomeportError):
    """The request is malformed."""

    code = "invalid"


class UnauthenticatedError(HomeportError):
    """The bearer token is unknown or revoked."""

    code = "unauthenticated"


class ForbiddenError(HomeportError):
    """The credential does not allow the call."""

    code = "forbidden"


class TenantNotFoundError(HomeportError):
    """There is no such tenant."""

    code = "tenant_not_found"


class NotFoundError(HomeportError):
    """There is no such record or item."""

    code = "not_found"


class StaleEpochError(HomeportError):
    """The tenant has another epoch than the write named."""

    code = "stale_epoch"


class IdempotencyMismatchError(HomeportError):
    """The idempotency key was used for another write."""

    code = "idempotency_mismatch"


class ConflictError(HomeportError):
    """The present state does not allow the call."""

    code = "conflict"


class StrandedError(HomeportError):
    """A takeover has undone a write of this session, and the ledger will have it. The next read shows what survived."""

    code = "stranded"


class LostError(HomeportError):
    """A write of this session was lost with a region's disks. The next read shows what survived."""

    code = "lost"


class TrimmedError(HomeportError):
    """What the cursor points at is no longer kept."""

    code = "trimmed"


class TooLargeError(HomeportError):
    """The request is over a limit."""

    code = "too_large"


class OverloadedError(HomeportError):
    """The cluster shed the request until the deadline."""

    code = "overloaded"


class OwnerUnreachableError(HomeportError):
    """The region that owns the tenant cannot be reached."""

    code = "owner_unreachable"


class FencedError(HomeportError):
    """No region that was reached may write."""

    code = "fenced"


class NotCaughtUpError(HomeportError):
    """No region that was reached has the write that the read must show."""

    code = "not_caught_up"


class UnavailableError(HomeportError):
    """No node could answer before the deadline."""

    code = "unavailable"


class DiskFullError(HomeportError):
    """A disk is nearly full."""

    code = "disk_full"


class QuotaExceededError(HomeportError):
    """The write would take its tenant past its quota."""

    code = "quota_exceeded"


class UnconfirmedError(HomeportError):
    """Only a region that may have been taken over has answered. Pass `accept_unconfirmed` to read what it has."""

    code = "unconfirmed"


class WrongClusterError(HomeportError):
    """No address that the client has is a node of its cluster."""

    code = "wrong_cluster"


class ClosedError(HomeportError):
    """The client was closed before the call had ended."""

    code = "closed"
