"""Takes a request to a node that can answer it, and retries until its deadline.

The client keeps to one node of each region until that fails. A region that fails several times in a row, is fenced, or
gives an unconfirmed answer is avoided: calls then start in the other. Now and then one call asks whether it is back.

Invariants:

- Every request names the cluster, and only an answer that repeats that name is believed.
- A write whose attempt may have arrived ends as a success, or with `outcome_unknown`.
- An unconfirmed answer is returned only after the other region has been asked.

Threads share a Cluster with no lock. A lost update only makes one call try a worse node first.
"""

import random
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

from . import _json
from ._plan import NoReply, Pause, Plan, Reply, Send
from .errors import HomeportError, TooLargeError, UnavailableError, WrongClusterError, from_problem

PASSING = frozenset({"unavailable", "overloaded", "fenced", "owner_unreachable", "not_caught_up"})
"""The refusals that a retry may end."""

# All times are in seconds.
_READ_PATIENCE = 2.0  # for a node's answer, beyond any wait that was asked for; it doubles after every second silence
_WRITE_PATIENCE = 3.0
_PROBE_PATIENCE = 0.5
_PROBE_GAP = 5.0
_SHORTEST_PAUSE = 0.004
_LONGEST_PAUSE = 1.0
_SHORTEST_ATTEMPT = 0.02
_LAST_CHANCE = 0.25
_KEY_PROTECTS = 55 * 60.0  # An idempotency key may expire after an hour, and a retry would then write again.
_STRIKES_TO_AVOID = 3


@dataclass(slots=True)
class Request:
    method: str
    path: str
    timeout: float
    headers: dict[str, bytes] = field(default_factory=dict)
    body: bytes | None = None
    writes: bool = False
    wait: float = 0.0
    """How long a sound node may hold the request."""


@dataclass(slots=True)
class Answer:
    """A node's last word: a success, or a refusal that no retry would change."""

    reply: Reply
    error: HomeportError | None
    via: "Region"

    @property
    def unconfirmed(self) -> bool:
        return "homeport-unconfirmed" in self.reply.headers

    @property
    def answerer(self) -> str:
        """The region whose data this is. A node may pass a read on to the other."""
        return self.reply.headers.get("homeport-answered-by") or self.reply.headers["homeport-region"]


@dataclass(slots=True)
class _Miss:
    """An attempt that brought no last word."""

    error: HomeportError
    from_node: bool = False
    may_be_applied: bool = False
    silent: bool = False


class Region:
    """A region's addresses, and how it has fared."""

    def __init__(self, name: str, urls: Sequence[str], first: int) -> None:
        self.name = name
        self.urls = urls
        self.url = urls[first]
        self.avoided = False
        self.next_probe = 0.0
        self._strikes = 0

    def leave(self, url: str, strikes: int) -> None:
        """Move on from a node that has failed. Of many calls that failed there together, only the first counts."""
        if url != self.url:
            return
        self.url = self.urls[(self.urls.index(url) + 1) % len(self.urls)]
        self._strikes += strikes
        if self._strikes >= _STRIKES_TO_AVOID:
            self.avoid()

    def avoid(self) -> None:
        self.avoided = True
        self.next_probe = time.monotonic() + _PROBE_GAP

    def trust(self) -> None:
        self.avoided = False
        self._strikes = 0


class Cluster:
    """What a client and all its sessions know of the nodes."""

    def __init__(self, urls: Mapping[str, Sequence[str]], local: str, name: str | None, token: str) -> None:
        self.name = name
        self.authorization = f"Bearer {token}".encode()
        # Clients spread over the nodes, but the cluster's name is learnt from the first that is listed.
        self.regions = {
            region: Region(region, listed, random.randrange(len(listed)) if name else 0)
            for region, listed in urls.items()
        }
        self.local = self.regions[local]

    def other(self, region: Region) -> Region | None:
        return next((r for r in self.regions.values() if r is not region), None)

    def call(self, request: Request, only_via: Region | None = None) -> Plan[Answer]:
        """Return a node's last word, or raise why there is none."""
        call = _Call(self, request, pinned=only_via is not None)
        answer = yield from call.insist(only_via or (yield from self._first_choice(request.timeout)))
        if answer.unconfirmed and not request.writes and only_via is None:
            answer = yield from call.second_opinion(answer)
        return answer

    def _first_choice(self, timeout: float) -> Plan[Region]:
        local = self.local
        if not local.avoided:
            return local
        other = self.other(local)
        if other is None or other.avoided:
            return local
        if time.monotonic() < local.next_probe:
            return other
        local.avoid()  # so that no other call waits for the same answer
        url = local.url
        patience = min(_PROBE_PATIENCE, timeout / 2)
        reply = yield Send("GET", url + "/readyz", {}, None, patience, patience)
        if isinstance(reply, Reply) and reply.status == 200:
            local.trust()
            return local
        local.leave(url, 1)
        return other


class _Call:
    """One request, through all its attempts."""

    def __init__(self, cluster: Cluster, request: Request, pinned: bool) -> None:
        self._cluster = cluster
        self._request = request
        self._pinned = pinned
        self._started = time.monotonic()
        self._deadline = self._started + request.timeout
        # A retry that the deadline cut short would only turn a plain refusal into an unknown outcome.
        self._last_retry = self._deadline - min(_LAST_CHANCE, request.timeout / 4)
        self._may_be_applied = False
        self._misses = 0
        self._silences = 0
        self._cause: _Miss | None = None  # the miss that best says why the call has not succeeded
        self._strangers: set[str] = set()  # addresses that are not of this cluster
        self._asked: set[Region] = set()
        self._answering: set[Region] = set()  # those in which a node has refused, and so is alive

    def insist(self, region: Region) -> Plan[Answer]:
        while True:
            url = region.url
            outcome = yield from self._attempt(region, url)
            if isinstance(outcome, _Miss):
                self._note(outcome, region, url)
                region = self._next_region(outcome, region)
            elif self._may_appeal(outcome):
                self._cause = self._cause or _Miss(outcome.error or UnavailableError("no answer"))
                region = self._cluster.local
            else:
                if not outcome.unconfirmed:
                    region.trust()
                if outcome.error:
                    self._mark(outcome.error)
                return outcome
            yield Pause(self._pause_or_give_up())

    def second_opinion(self, doubtful: Answer) -> Plan[Answer]:
        """Ask the other region for a confirmed answer, and fall back on the doubtful one."""
        doubtful.via.avoid()
        other = self._cluster.other(doubtful.via)
        for _ in range(_STRIKES_TO_AVOID):
            if other is None or time.monotonic() > self._last_retry:
                break
            url = other.url
            outcome = yield from self._attempt(other, url)
            if isinstance(outcome, _Miss):
                self._note(outcome, other, url)
                if outcome.from_node and outcome.error.code != "unavailable":
                    break
            elif outcome.unconfirmed or _refuses_credential(outcome):
                break
            else:
                other.trust()
                return outcome
        return doubtful

    def _attempt(self, region: Region, url: str) -> Plan[Answer | _Miss]:
        cluster = self._cluster
        request = self._request
        if cluster.name is None:
            greeting = yield self._send("GET", url + "/healthz", {}, None)
            if isinstance(greeting, NoReply) or "homeport-cluster" not in greeting.headers:
                miss = _unanswered(url, greeting)
                miss.may_be_applied = False
                return miss
            cluster.name = cluster.name or greeting.headers["homeport-cluster"]
        headers = {"authorization": cluster.authorization, "homeport-cluster": cluster.name.encode(), **request.headers}
        reply = yield self._send(request.method, url + request.path, headers, request.body)
        if isinstance(reply, NoReply) or reply.headers.get("homeport-cluster") != cluster.name:
            return _unanswered(url, reply)
        if reply.status < 300:
            return Answer(reply, None, region)
        error = from_problem(_json.decode(reply.body))
        error.request_id = reply.headers.get("homeport-request-id")
        unknown = error.problem.get("outcome") == "unknown"
        if error.code in PASSING:
            return _Miss(error, from_node=True, may_be_applied=unknown)
        self._may_be_applied |= unknown
        return Answer(reply, error, region)

    def _send(self, method: str, url: str, headers: dict[str, bytes], body: bytes | None) -> Send:
        usual = _WRITE_PATIENCE if self._request.writes else _READ_PATIENCE
        patience = self._request.wait + usual * 2 ** min(self._silences // 2, 8)
        left = max(self._deadline - time.monotonic(), _SHORTEST_ATTEMPT)
        return Send(method, url, headers, body, min(patience, left), left)

    def _note(self, miss: _Miss, region: Region, url: str) -> None:
        self._misses += 1
        self._silences += miss.silent
        self._may_be_applied |= miss.may_be_applied
        self._asked.add(region)
        if miss.from_node:
            self._answering.add(region)
        if miss.from_node or self._cause is None or not self._cause.from_node:
            self._cause = miss
        if isinstance(miss.error, WrongClusterError):
            self._strangers.add(url)
        if miss.error.code == "fenced":
            region.avoid()
        elif miss.error.code == "unavailable" or not miss.from_node:
            region.leave(url, 2 if miss.silent else 1)

    def _next_region(self, miss: _Miss, region: Region) -> Region:
        other = self._cluster.other(region)
        if other is None or self._pinned or miss.error.code == "overloaded":
            return region
        if other.avoided and not region.avoided and time.monotonic() < other.next_probe:
            return region
        whole_region = miss.from_node and miss.error.code != "unavailable"
        other_is_better = (region.avoided and not other.avoided) or (miss.silent and other in self._answering)
        if whole_region or other_is_better or self._misses % _STRIKES_TO_AVOID == 0:
            return other
        return region

    def _may_appeal(self, answer: Answer) -> bool:
        """A credential made during a cut is known in one region only, so the far one's refusal proves little."""
        if self._pinned or answer.via is self._cluster.local or not _refuses_credential(answer):
            return False
        return self._cluster.local in self._answering or self._cluster.local not in self._asked

    def _pause_or_give_up(self) -> float:
        """The pause is a fifth of the call's age: a short fault costs little, and a long one is asked less often."""
        assert self._cause is not None
        error = self._cause.error
        now = time.monotonic()
        pause = min(max((now - self._started) / 5, _SHORTEST_PAUSE), _LONGEST_PAUSE)
        if error.code == "overloaded":
            pause = _LONGEST_PAUSE  # as its Retry-After says
        elif self._misses <= 2 * _STRIKES_TO_AVOID and not self._cause.from_node:
            pause = _SHORTEST_PAUSE  # Its age says only how long some nodes kept it, and there are others.
        pause *= random.uniform(0.5, 1.5)
        last = self._last_retry
        if self._request.writes and self._may_be_applied:
            last = min(last, self._started + _KEY_PROTECTS)
        addresses = sum(len(region.urls) for region in self._cluster.regions.values())
        hopeless = len(self._strangers) == addresses or isinstance(error, TooLargeError)
        if hopeless or now + pause > last:
            raise self._mark(error)
        return pause

    def _mark(self, error: HomeportError) -> HomeportError:
        error.outcome_unknown = self._request.writes and self._may_be_applied
        if key := self._request.headers.get("idempotency-key"):
            error.idempotency_key = key.decode()
        return error


def _refuses_credential(answer: Answer) -> bool:
    return answer.error is not None and answer.error.code == "unauthenticated"


def _unanswered(url: str, reply: Reply | NoReply) -> _Miss:
    """Judge silence, or an answer that is not in the cluster's name, such as a proxy's."""
    if isinstance(reply, NoReply):
        kind = WrongClusterError if reply.untrusted else UnavailableError
        return _Miss(kind(f"{url}: {reply.reason}"), may_be_applied=reply.sent, silent=reply.silent)
    said = f"{url} answers {reply.status} {reply.body[:300].decode(errors='replace').strip()}"
    if reply.status >= 500 or reply.status in (408, 429):
        return _Miss(UnavailableError(said), may_be_applied=True)
    if reply.status in (413, 414, 431):
        return _Miss(TooLargeError(said))
    error = WrongClusterError(f"{said}; it is no node of this cluster, or of a release before 0.4.0")
    return _Miss(error, may_be_applied=reply.status < 400)
