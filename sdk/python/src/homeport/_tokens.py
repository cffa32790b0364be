"""Has a session's reads show its own writes, and tells it when one of them has been undone.

Numbers alone cannot say which token to keep. A takeover strands seq 10 of one epoch and goes on in the next, and a
region that returns on old disks loses seq 10 and gives out seq 5 in the same epoch. So a token is dropped only on a
node's word: for a later one of the same epoch and span, or once a read has asked what became of it.
"""

import base64
import dataclasses
import time
import zlib
from collections.abc import Sequence
from typing import NamedTuple

from . import _json, _process
from ._plan import Pause, Plan
from ._request import header, query, segment
from ._routing import Answer, Cluster, Region, Request
from .errors import (
    ClosedError,
    HomeportError,
    InvalidError,
    LostError,
    StrandedError,
    TenantNotFoundError,
    TrimmedError,
    UnavailableError,
)

_TOKEN_WAIT = 1.0  # seconds for which a node waits for a token's write
_QUESTION_TIMEOUT = 4.0
_SPLIT_PAUSE = 0.25
# In base64 these take 4,000 of a cookie's 4,096 bytes. What fits stays in the form that clients of 0.4.0 read.
_UNCOMPRESSED_BYTES = 3000
_GREATEST_SESSION_BYTES = 64 << 20
_ANYBODYS = "anybody"  # in place of a span


class Write(NamedTuple):
    """A place in a tenant's history. The span is empty if no node has named it."""

    epoch: int
    seq: int
    span: str
    token: str

    @property
    def only_a_place(self) -> bool:
        """Whether it has replaced a stranded write. It may be anybody's, and only stands for earlier ones."""
        return self.span == _ANYBODYS

    def stands_for(self, other: "Write") -> bool:
        """Whether this survives only if the other does, and then comes no earlier. A tenant's creation has seq 0."""
        if other.seq == 0 or (other.only_a_place and self.seq > 0):
            return self.epoch >= other.epoch
        same_history = self.epoch == other.epoch and self.span == other.span != ""
        return self.token == other.token or (same_history and self.seq >= other.seq)


class Tokens:
    """For each tenant, enough tokens to stand for all of a session's writes."""

    def __init__(self) -> None:
        self._written: dict[str, tuple[Write, ...]] = {}

    def of(self, tenant: str) -> tuple[Write, ...]:
        return self._written.get(tenant, ())

    def remember(self, tenant: str, write: Write) -> None:
        with _process.current().lock:
            self._written[tenant] = _with(self.of(tenant), write)

    def remember_change(self, tenant: str, answer: Answer) -> None:
        """Take the answer to a change of an index. Of two between the same writes, the later stands for both."""
        if (change := _place_in(answer)) is not None:
            with _process.current().lock:
                self._written[tenant] = _with(tuple(w for w in self.of(tenant) if w[:3] != change[:3]), change)

    def forget(self, tenant: str, write: Write, survivor: Write | None = None) -> None:
        """Drop a write. If it was the latest, a survivor takes its place in one step, which no signal can split."""
        with _process.current().lock:
            kept = tuple(w for w in self.of(tenant) if w != write)
            self._written[tenant] = _with(kept, survivor) if survivor and all(w < write for w in kept) else kept

    def export(self) -> str:
        """The TypeScript client has the same format."""
        with _process.current().lock:
            rows = [[tenant, *write] for tenant, writes in self._written.items() for write in writes]
        packed = _json.encode(rows)
        if len(packed) > _UNCOMPRESSED_BYTES:
            packed = zlib.compress(packed)
        return base64.urlsafe_b64encode(packed).decode().rstrip("=")

    @classmethod
    def restore(cls, exported: str) -> "Tokens":
        tokens = cls()
        damaged = InvalidError("the session is damaged; pass just what export_session returned")
        try:
            packed = base64.b64decode(exported + "=" * (-len(exported) % 4), b"-_", validate=True)
            rows = _json.decode(packed if packed.startswith(b"[") else _decompressed(packed))
        except (TypeError, ValueError, zlib.error, HomeportError) as error:
            raise damaged from error
        if not isinstance(rows, list):
            raise damaged
        for row in rows:
            if not isinstance(row, list) or [type(cell) for cell in row] != [str, int, int, str, str]:
                raise damaged
            header("a session's token", row[4])
            tokens._written[row[0]] = (*tokens.of(row[0]), Write(*row[1:]))
        return tokens


def _with(kept: tuple[Write, ...], write: Write) -> tuple[Write, ...]:
    if any(w.stands_for(write) for w in kept):
        return kept
    return (*(w for w in kept if not write.stands_for(w)), write)


def _decompressed(packed: bytes) -> bytes:
    stream = zlib.decompressobj()
    text = stream.decompress(packed, _GREATEST_SESSION_BYTES)
    if not stream.eof:
        raise ValueError("it is cut short, or too long")
    return text


def read_after(
    cluster: Cluster,
    tokens: Tokens,
    tenant: str,
    request: Request,
    floor: Write | None = None,
    shown: Sequence[Write] = (),
) -> Plan[Answer]:
    """Make a read that shows the session's writes to the tenant.

    A list's later page must also show its floor, which is the page before. That stands for the writes it has shown.

    A request takes one token, so it gets the latest. Any other write that is in force there comes before that one, so
    the answer shows it. The same region is then asked whether each is.
    """
    deadline = time.monotonic() + request.timeout
    read = _Read(cluster, tokens, tenant, request, floor, deadline)
    while True:
        writes = [write for write in tokens.of(tenant) if write not in shown]
        writes = sorted([*writes, floor] if floor else writes)
        if not writes:
            return (yield from cluster.call(request))
        latest = writes.pop()
        answer = yield from cluster.call(with_token(request, latest.token, deadline - time.monotonic()))
        if _of_deleted_tenant(answer) and latest != floor:
            tokens.forget(tenant, latest)
            continue
        if _loses_only_a_place(read, latest, answer):
            _replace_with_survivor(tokens, tenant, latest, answer)
            continue
        if _cut_off(answer):
            return (yield from _report(read, latest, answer))
        if not _served(answer) or answer.unconfirmed:
            return answer
        for earlier in writes:
            fate = yield from _ask_again(read, answer, earlier)
            if fate is None:
                break
            if _cut_off(fate) and not _loses_only_a_place(read, earlier, fate):
                return (yield from _report(read, earlier, fate, in_force=latest))
            if latest != floor or not _served(fate):  # The session does not keep the floor in its place.
                tokens.forget(tenant, earlier)
        else:
            return answer
        if time.monotonic() + 2 * _SPLIT_PAUSE > deadline:
            raise UnavailableError(
                f"{answer.answerer} answered, but could not be asked about earlier writes; try again"
            )
        yield Pause(_SPLIT_PAUSE)


def with_token(request: Request, token: str, timeout: float) -> Request:
    headers = {**request.headers, "homeport-after": header("after", token)}
    return dataclasses.replace(request, headers=headers, timeout=timeout, wait=_TOKEN_WAIT)


class _Read(NamedTuple):
    """What the questions of one read share."""

    cluster: Cluster
    tokens: Tokens
    tenant: str
    request: Request
    floor: Write | None
    deadline: float


def _ask(read: _Read, via: Region, latest: bool, write: Write) -> Plan[Answer | None]:
    """Return what a region says of a write, or None. The question is a list of no records, so any line carries it."""
    timeout = min(_QUESTION_TIMEOUT, read.deadline - time.monotonic())
    if timeout <= 0:
        return None
    parameters = query({"prefix": "~~~", "limit": 1, "latest": latest})
    question = Request(
        "GET", f"/v1/tenants/{segment('a tenant', read.tenant)}/records{parameters}", timeout, far=latest
    )
    try:
        return (yield from read.cluster.call(with_token(question, write.token, timeout), only_via=via))
    except ClosedError:
        raise
    except HomeportError:
        return None


def _ask_again(read: _Read, first: Answer, write: Write) -> Plan[Answer | None]:
    """Return what the region that gave the first answer says of a write, or None if it cannot be asked.

    The other region's word would not do: a deposed region still serves a write that the survivor has stranded. Behind a
    gateway the client cannot choose the region, but `latest` reaches the owner.
    """
    latest = read.request.far
    answerer = read.cluster.regions.get(first.answerer, first.via)
    for via, at_owner in dict.fromkeys([(first.via, latest), (answerer, latest), (first.via, True)]):
        fate = yield from _ask(read, via, at_owner, write)
        if fate is None:
            continue
        if _cut_off(fate) or _of_deleted_tenant(fate):
            return fate
        if isinstance(fate.error, InvalidError):
            raise fate.error
        if _served(fate) and fate.answerer == first.answerer and not fate.unconfirmed:
            return fate
    return None


def _report(read: _Read, write: Write, refusal: Answer, in_force: Write | None = None) -> Plan[Answer]:
    """Return one refusal for all of the session's writes that are undone, now that one write or the floor is.

    The floor may be anybody's write, so if only that is undone, the list has just to begin again.
    """
    undone = []
    for kept in sorted(read.tokens.of(read.tenant)):
        if kept == in_force:
            continue
        fate = refusal if kept == write else (yield from _ask(read, refusal.via, False, kept))
        if fate is not None and _cut_off(fate) and not _loses_only_a_place(read, kept, fate):
            undone.append((kept, fate))
    for kept, fate in undone:  # only after the last wait, so that a cancelled call drops no report
        _replace_with_survivor(read.tokens, read.tenant, kept, fate)
    if undone or write != read.floor:
        return undone[-1][1] if undone else refusal
    raise TrimmedError("a failover has undone a write that an earlier page showed; begin the list again")


def _loses_only_a_place(read: _Read, write: Write, answer: Answer) -> bool:
    """The writes that such a token stands for have outlasted a takeover, so both regions have them."""
    return write.only_a_place and write != read.floor and _stranded(answer)


def _stranded(answer: Answer) -> bool:
    return answer.error is not None and answer.error.code == "stranded"


def _replace_with_survivor(tokens: Tokens, tenant: str, write: Write, refusal: Answer) -> None:
    """The last token also stood for earlier writes that survive, which a replica that lags may still lack."""
    tokens.forget(tenant, write, _place_in(refusal, _ANYBODYS if _stranded(refusal) else ""))


def _place_in(answer: Answer, span: str = "") -> Write | None:
    headers = answer.reply.headers
    if token := headers.get("homeport-token"):
        return Write(int(headers["homeport-epoch"]), int(headers["homeport-seq"]), span, token)
    return None


def _served(answer: Answer) -> bool:
    return answer.error is None or answer.error.code == "not_found"


def _cut_off(answer: Answer) -> bool:
    return isinstance(answer.error, StrandedError | LostError)


def _of_deleted_tenant(answer: Answer) -> bool:
    """Whether the token's tenant is gone. The name may have another by now."""
    return isinstance(answer.error, TenantNotFoundError) and "epoch" in answer.error.problem
