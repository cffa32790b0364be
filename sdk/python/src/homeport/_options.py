"""The keyword arguments that many calls share."""

from collections.abc import Mapping
from typing import Any, Literal, TypedDict

from .errors import InvalidError

Region = Literal["east", "west"]


class CallOptions(TypedDict, total=False):
    timeout: float | None
    """Seconds for all attempts, in place of the client's. An iterator has that long for each page."""


class ViewOptions(CallOptions, total=False):
    accept_unconfirmed: bool
    """Return an answer of any age, marked `unconfirmed`, if no region that holds its lease can be reached."""


class ReadOptions(ViewOptions, total=False):
    after: str | None
    """Show at least this token's write, in place of the session's own."""


class GetOptions(ReadOptions, total=False):
    latest: bool
    """Show every write that anybody had acknowledged before the read began. It fails if the owner cannot be asked."""


class ListOptions(GetOptions, total=False):
    reverse: bool
    snapshot: bool
    """All pages are as of one write. A pause of 30 s between two may raise TrimmedError; then begin again."""


class RangeOptions(ListOptions, total=False):
    prefix: str | None
    start: str | None
    """Only this key and greater ones."""
    end: str | None
    """Only keys less than this."""


class QueryOptions(ListOptions, total=False):
    eq: list[Any] | tuple[Any, ...] | None
    """The values of the index's first fields."""
    start: Any
    """Only this value of the next field, and greater ones. None is no bound."""
    end: Any
    """Only values less than this."""


class KeyedOptions(CallOptions, total=False):
    idempotency_key: str | None
    """Makes the write once, even if another call repeats it. By default each call draws its own."""


class WriteOptions(KeyedOptions, total=False):
    durability: Literal["safe", "both"] | None
    """`safe` answers only once no automatic failover can strand the write, and `both` once both regions have it."""
    epoch: int
    """Write only while the tenant has this epoch."""


class RecordOptions(WriteOptions, total=False):
    if_match: str
    """Only if the record has this ETag, or exists at all if it is `*`."""
    if_absent: bool
    if_: Mapping[str, Any]
    """Only if the record holds each value at its JSON Pointer, as in `{"/status": "open"}`."""


class AddOptions(RecordOptions, total=False):
    min: int
    """The least sum allowed."""
    max: int


class ReplayOptions(CallOptions, total=False):
    force: bool
    """Replay even over records that have changed since. It passes no guard."""
    if_current: str
    """The item's `current_digest`: replay only over the documents that were shown with it."""


_GUARDS = frozenset({"epoch", "if_match", "if_absent", "if_", "if_current", "min", "max"})


def check(options: Mapping[str, object], allowed: Any) -> None:
    """Refuse what would quietly drop a guard: a misspelt name, or the None of a read that found nothing."""
    for name, value in options.items():
        if name not in allowed.__optional_keys__:
            known = ", ".join(sorted(allowed.__optional_keys__))
            raise TypeError(f"unexpected keyword argument {name!r}; the options are {known}")
        if value is None and name in _GUARDS:
            raise InvalidError(f"{name} is None; give it a value or leave it out")
