"""Has a session's reads show its own writes, and tells it when one of them has been undone.

Numbers alone cannot say which token to keep. A takeover strands seq 10 of one epoch and goes on in the next, and a
region that returns on old disks loses seq 10 and gives out seq 5 in the same epoch. So a token is dropped only on a
node's word: for a later one of the same epoch and span, or once a read has asked what became of it.
"""

import base64
import dataclasses
import time
from typing import NamedTuple

from . import _json, _process
from ._plan import Pause, Plan
from ._request import header
from ._routing import Answer, Cluster, Request
from .errors import (
    ClosedError,
    HomeportError,
    InvalidError,
    LostError,
    StrandedError,
    TenantNotFoundError,
    UnavailableError,
)

_TOKEN_WAIT = 1.0  # seconds for which a node waits for a token's write
_QUESTION_TIMEOUT = 4.0
_SPLIT_PAUSE = 0.25


class Write(NamedTuple):
    """A place in a tenant's history. The span is empty if no node has named it."""

    epoch: int
    seq: int
    span: str
    token: str

    def stands_for(self, other: "Write") -> bool:
        """Whether this survives only if the other does, and then comes no earlier. A tenant's creation has seq 0."""
        if other.seq == 0:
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
            kept = self.of(tenant)
            if not any(w.stands_for(write) for w in kept):
                self._written[tenant] = (*(w for w in kept if not write.stands_for(w)), write)

    def forget(self, tenant: str, write: Write) -> None:
        with _process.current().lock:
            self._written[tenant] = tuple(w for w in self.of(tenant) if w != write)

    def export(self) -> str:
        """The TypeScript client has the same format."""
        with _process.current().lock:
            rows = [[tenant, *write] for tenant, writes in self._written.items() for write in writes]
        return base64.urlsafe_b64encode(_json.encode(rows)).decode().rstrip("=")

    @classmethod
    def restore(cls, exported: str) -> "Tokens":
        tokens = cls()
        damaged = InvalidError("the session is damaged; pass just what export_session returned")
        try:
            rows = _json.decode(base64.b64decode(exported + "=" * (-len(exported) % 4), b"-_", validate=True))
        except (TypeError, ValueError, HomeportError) as error:
            raise damaged from error
        if not isinstance(rows, list):
            raise damaged
        for row in rows:
            if not isinstance(row, list) or [type(cell) for cell in row] != [str, int, int, str, str]:
                raise damaged
            header("a session's token", row[4])
            tokens._written[row[0]] = (*tokens.of(row[0]), Write(*row[1:]))
        return tokens


def read_after(
    cluster: Cluster, tokens: Tokens, tenant: str, request: Request, floor: Write | None = None
) -> Plan[Answer]:
    """Make a read that shows the session's writes to the tenant, and the floor if there is one.

    A request takes one token, so it gets the latest. Any other write that is in force there comes before that one, so
    the answer shows it. The same region is then asked whether each is.
    """
    deadline = time.monotonic() + request.timeout
    while True:
        writes = sorted((*tokens.of(tenant), floor) if floor else tokens.of(tenant))
        if not writes:
            return (yield from cluster.call(request))
        latest = writes.pop()
        answer = yield from cluster.call(with_token(request, latest.token, deadline - time.monotonic()))
        if _of_deleted_tenant(answer) and latest != floor:
            tokens.forget(tenant, latest)
            continue
        if _cut_off(answer):
            _replace_with_survivor(tokens, tenant, latest, answer)
        if not _served(answer) or answer.unconfirmed:
            return answer
        for earlier in writes:
            fate = yield from _ask_again(cluster, answer, request, earlier, deadline)
            if fate is None:
                break
            if latest != floor or not _served(fate):  # The session does not keep the floor in its place.
                tokens.forget(tenant, earlier)
            if _cut_off(fate):
                return fate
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


def _ask_again(cluster: Cluster, first: Answer, request: Request, write: Write, deadline: float) -> Plan[Answer | None]:
    """Return what the region that gave the first answer says of a write, or None if it cannot be asked.

    The other region's word would not do: a deposed region still serves a write that the survivor has stranded.
    """
    for via in dict.fromkeys([first.via, cluster.regions.get(first.answerer, first.via)]):
        timeout = min(_QUESTION_TIMEOUT, deadline - time.monotonic())
        try:
            fate = yield from cluster.call(with_token(request, write.token, timeout), only_via=via)
        except ClosedError:
            raise
        except HomeportError:
            continue
        if _cut_off(fate) or _of_deleted_tenant(fate):
            return fate
        if isinstance(fate.error, InvalidError):
            raise fate.error
        if _served(fate) and fate.answerer == first.answerer and not fate.unconfirmed:
            return fate
    return None


def _replace_with_survivor(tokens: Tokens, tenant: str, write: Write, refusal: Answer) -> None:
    """The token also stood for earlier writes that survive, which a replica that lags may still lack."""
    tokens.forget(tenant, write)
    headers = refusal.reply.headers
    if token := headers.get("homeport-token"):
        tokens.remember(tenant, Write(int(headers["homeport-epoch"]), int(headers["homeport-seq"]), "", token))


def _served(answer: Answer) -> bool:
    return answer.error is None or answer.error.code == "not_found"


def _cut_off(answer: Answer) -> bool:
    return isinstance(answer.error, StrandedError | LostError)


def _of_deleted_tenant(answer: Answer) -> bool:
    """Whether the token's tenant is gone. The name may have another by now."""
    return isinstance(answer.error, TenantNotFoundError) and "epoch" in answer.error.problem
