"""A plan is a call without its input and output: a generator that yields each step, and is sent what came of it."""

from collections.abc import Generator, Mapping
from dataclasses import dataclass
from typing import Any, Generic, TypeVar

T = TypeVar("T")


@dataclass(slots=True)
class Send:
    """One HTTP request. The plan is sent a Reply or a NoReply."""

    method: str
    url: str
    headers: dict[str, bytes]
    body: bytes | None
    timeout: float
    """Seconds for which the node may be silent."""
    left: float
    """Seconds until the call's deadline, which bounds any wait for a connection too."""


@dataclass(slots=True)
class Pause:
    seconds: float


@dataclass(slots=True)
class Emit(Generic[T]):
    """Items for the caller of an iterator."""

    items: list[T]


@dataclass(slots=True)
class Reply:
    status: int
    headers: Mapping[str, str]
    body: bytes


@dataclass(slots=True)
class NoReply:
    reason: str
    sent: bool
    """The node may have received the request."""
    silent: bool
    """The time ran out, and nothing was refused."""
    untrusted: bool = False
    """What listens there has no certificate of the cluster's."""


Plan = Generator[Send | Pause, Any, T]
Stream = Generator[Send | Pause | Emit[T], Any, None]
