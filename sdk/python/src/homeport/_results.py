"""What reads and writes return."""

from dataclasses import dataclass
from typing import Any

from . import api


@dataclass(slots=True)
class Saved:
    """A write that was acknowledged."""

    token: str
    """Names the write. Any client's read that has it as `after` shows the write."""
    etag: str
    """Of every record that the write saved."""
    epoch: int
    seq: int
    results: list[api.OpResult]
    """One for each operation. That of an add or a next is `{"value": NUMBER}`."""


@dataclass(slots=True)
class Record:
    """A document, as a read found it."""

    key: str
    value: Any
    etag: str
    token: str
    """Names the tenant's last write that the read reflects."""
    unconfirmed: bool
    """The record may be of any age. Only a read with `accept_unconfirmed` returns such a one."""


@dataclass(slots=True)
class Page:
    """Some records of a list, all as of one write."""

    items: list[Record]
    next: str | None
    """The cursor of the next page. Any page may be short or empty; only None marks the end."""
    token: str
    epoch: int
    seq: int
    unconfirmed: bool
