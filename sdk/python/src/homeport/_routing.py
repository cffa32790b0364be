"""Takes a request to a node that can answer it, and retries until its deadline.

The client keeps to one node of each region until that fails. A region that fails several times in a row, is fenced, or
gives an unconfirmed answer is avoided: calls then start in the other. Now and then one call asks whether it is back.

Invariants:

- Every request names the cluster, and only an answer that repeats that name is believed.
- A write whose attempt may have arrived ends as a success, or with `outcome_unknown`.
- A call chooses its node only once it has a turn to send, so none waits for a node that the client has left.
- An unconfirmed answer is returned only after the other region has been asked, or has just been found silent.
- A region that cannot reach an owner is not at fault. The owner is asked whether it is ready, even if it is avoided.

Threads share a Cluster with no lock. A lost update only makes one call try a worse node first.
"""

import math
import random
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

from . import _json
from ._connection import Reply
from ._plan import Interrupted, Pause, Plan, completed
from ._transport import NoReply, Send, Transport
from .errors import HomeportError, TooLargeError, UnavailableError, WrongClusterError, from_problem

PASSING = frozenset({"unavailable", "overloaded", "fenced", "owner_unreachable", "not_caught_up"})
"""The refusals that a retry may end."""
_THIS_NODE_ONLY = frozenset({"not_caught_up", "overloaded"})  # may be true of one node, in a region that is sound
_NEEDS_OTHER_REGION = frozenset({"owner_unreachable", "not_caught_up"})

# All times are in seconds.
_READ_PATIENCE = 2.0  # for a node's answer, beyond any wait that was asked for; it doubles after every second silence
_WRITE_PATIENCE = 3.0
_PROBE_PATIENCE = 0.5
_PROBE_GAP = 5.0
_SILENCE_REMEMBERED = 30.0
_SHORTEST_PAUSE = 0.004
_LONGEST_PAUSE = 1.0
_SHORTEST_ATTEMPT = 0.02
_LAST_CHANCE = 0.25
_KEY_PROTECTS = 55 * 60.0  # An idempotency key may expire after an hour, and a retry would then write again.
_STRIKES_TO_AVOID = 3
_STRIKES_FOR_SILENCE = 2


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
    polls: bool = False
    """It is a long poll, which takes no turn. There are only as many as the program has followers of the feed."""
    far: bool = False
    """It asks the node to wait for the other region."""

    @property
    def kind(self) -> tuple[object, ...]:
        """What it has in common with requests that a cut treats alike: its tenant, and whether it writes or waits."""
        return *self.path.partition("?")[0].split("/", 4)[2:4], self.writes, self.wait, self.far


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
    silent: bool = False


class Region:
    """A region's addresses, and how it has fared."""

    def __init__(self, name: str, urls: Sequence[str], first: int) -> None:
        self.name = name
        self.urls = urls
        self.url = urls[first]
        self.avoided = False
        self.next_probe = 0.0
        self.silent = False
        """No node has answered since one was found silent."""
        self.probed = False
        """It has been asked whether it is ready since it was last trusted."""
        self._trusted_at = -math.inf
        self._strikes = 0
        self._silent_at = dict.fromkeys(urls, -math.inf)
        self._unanswered_since = math.inf  # the start of the oldest request that its caller gave up on at this node

    def leave(self, url: str, strikes: int, silent: bool = False) -> None:
        """Move on from a node that has failed. Of many calls that failed there together, only the first counts.

        A node that was lately silent comes last, and a refusal that earns no strike is no reason to go back to one.
        """
        now = time.monotonic()
        if silent:
            self._silent_at[url] = now
            self.silent = True
        if url != self.url:
            return
        at = self.urls.index(url)
        others = [*self.urls[at + 1 :], *self.urls[:at]]
        heard = [other for other in others if now > self._silent_at[other] + _SILENCE_REMEMBERED]
        if choices := heard or (others if strikes else []):
            self.url = choices[0]
            self._unanswered_since = math.inf
        self._strikes += strikes
        if strikes and self._strikes >= _STRIKES_TO_AVOID:
            self.avoid()

    def find_silent(self, url: str, began: float) -> None:
        """Note an attempt that had no answer. A lone address that has served others since only held it, as in a cut."""
        if len(self.urls) > 1 or self._trusted_at < began:
            self.leave(url, _STRIKES_FOR_SILENCE, silent=True)

    def hear(self, url: str) -> None:
        """Note that a node has answered, if only to refuse."""
        self._silent_at[url] = -math.inf
        self.silent = False
        if url == self.url:
            self._unanswered_since = math.inf

    def abandon(self, url: str, due: float) -> None:
        """Note that a caller gave up on an answer. Callers with less patience than the client also find a silence."""
        if url != self.url:
            return
        self._unanswered_since = min(self._unanswered_since, due)
        if time.monotonic() > self._unanswered_since + _READ_PATIENCE:
            self._unanswered_since = math.inf
            self.leave(url, _STRIKES_FOR_SILENCE, silent=True)

    def avoid(self) -> None:
        self.avoided = True
        self.next_probe = time.monotonic() + _PROBE_GAP

    def is_due(self) -> bool:
        """Whether it is avoided, but for so long that one call should see if it is back."""
        return self.avoided and time.monotonic() >= self.next_probe

    def claim_probe(self) -> bool:
        """Return whether it is due, and if so put the next probe off, so that no other call waits for this answer."""
        due = self.is_due()
        if due:
            self.avoid()
        return due

    def trust(self) -> None:
        self.avoided = False
        self.probed = False
        self._trusted_at = time.monotonic()
        self._strikes = 0


class Cluster:
    """What a client and all its sessions know of the nodes."""

    def __init__(
        self, transport: Transport, urls: Mapping[str, Sequence[str]], local: str, name: str | None, token: str
    ) -> None:
        self.transport = transport
        self.name = name
        self.authorization = f"Bearer {token}".encode()
        # Clients spread over the nodes, but the cluster's name is learnt from the first that is listed.
        self.regions = {
            region: Region(region, listed, random.randrange(len(listed)) if name else 0)
            for region, listed in urls.items()
        }
        self.local = self.regions[local]
        self.cut_off: set[tuple[object, ...]] = set()
        """The kinds of request that were last refused for want of the other region."""

    def other(self, region: Region) -> Region | None:
        return next((r for r in self.regions.values() if r is not region), None)

    def is_worse(self, region: Region) -> bool:
        """Whether a region is avoided, and the other is not."""
        return region.avoided and any(not other.avoided for other in self.regions.values())

    def call(self, request: Request, only_via: Region | None = None) -> Plan[Answer]:
        """Return a node's last word, or raise why there is none. However a write ends, its error has any doubt."""
        call = _Call(self, request, pinned=only_via is not None)
        try:
            answer = yield from call.insist(only_via or (yield from self._first_choice(request.timeout)))
            if answer.unconfirmed and not request.writes and only_via is None:
                answer = yield from call.second_opinion(answer)
        except BaseException as error:
            call.mark(error.cause if isinstance(error, Interrupted) else error)
            raise
        if answer.error:
            call.mark(answer.error)
        return answer

    def _first_choice(self, timeout: float) -> Plan[Region]:
        local = self.local
        if not local.avoided:
            return local
        other = self.other(local)
        if other is not None and other.claim_probe():
            return other
        if other is None or other.avoided:
            return local
        if local.claim_probe():
            yield from self.probe(local, timeout)
        return other if local.avoided else local

    def probe(self, region: Region, timeout: float) -> Plan[None]:
        """Trust an avoided region again if it says that it is ready."""
        region.probed = True
        url = region.url
        patience = min(_PROBE_PATIENCE, timeout / 2)
        probe = Send("GET", url, "/readyz", {}, None, patience, time.monotonic() + patience)
        reply = yield from self.transport.send(probe)
        if isinstance(reply, Reply) and reply.status == 200:
            region.trust()
        else:
            region.leave(url, 1)


class _Call:
    """One request, through all its attempts."""

    def __init__(self, cluster: Cluster, request: Request, pinned: bool) -> None:
        self._cluster = cluster
        self._request = request
        self._pinned = pinned
        self._started = time.monotonic()
        self._started_on = time.time()  # The monotonic clock stands still while a machine sleeps.
        self._deadline = self._started + request.timeout
        # A retry that the deadline cut short would only turn a plain refusal into an unknown outcome.
        self._last_retry = self._deadline - min(_LAST_CHANCE, request.timeout / 4)
        self._may_be_applied = False
        self._far = request.far or (bool(cluster.cut_off) and request.kind in cluster.cut_off)
        self._misses = 0
        self._silences = 0
        self._cause: _Miss | None = None  # the miss that best says why the call has not succeeded
        self._strangers: set[str] = set()  # addresses that are not of this cluster
        self._asked: set[Region] = set()
        self._answering: set[Region] = set()  # those in which a node has refused, and so is alive

    def insist(self, region: Region) -> Plan[Answer]:
        while True:
            outcome = yield from self._attempt_in_turn(region)
            if outcome is None:
                if time.monotonic() >= self._last_retry:
                    crowded = UnavailableError("the client had so many calls under way that this one was never sent")
                    raise self._cause.error if self._cause else crowded
                region = self._cluster.other(region) or region
                continue
            if isinstance(outcome, _Miss):
                if outcome.error.code == "owner_unreachable":
                    yield from self._look_for_owner(self._cluster.other(region))
                yield from self._pause_or_give_up()
                region = self._next_region(outcome, region)  # only now, lest a call that gives up use up a probe
            elif self._may_appeal(outcome):
                self._cause = self._cause or _Miss(outcome.error or UnavailableError("no answer"))
                yield from self._pause_or_give_up()
                region = self._cluster.local
            else:
                if not outcome.unconfirmed:
                    region.trust()
                if self._far:
                    self._cluster.cut_off.discard(self._request.kind)
                return outcome

    def second_opinion(self, doubtful: Answer) -> Plan[Answer]:
        """Ask the other region for a confirmed answer, and fall back on the doubtful one."""
        doubtful.via.avoid()
        other = self._cluster.other(doubtful.via)
        if other is None:
            return doubtful
        if other.silent and other.avoided and not other.claim_probe():
            return doubtful
        for _ in range(_STRIKES_TO_AVOID):
            if time.monotonic() > self._last_retry:
                break
            outcome = yield from self._attempt_in_turn(other)
            if isinstance(outcome, _Miss):
                if outcome.from_node and outcome.error.code != "unavailable":
                    break
            elif outcome is None or outcome.unconfirmed or _refuses_credential(outcome):
                break
            else:
                other.trust()
                return outcome
        return doubtful

    def mark(self, error: BaseException) -> None:
        """Tell the caller of a write its key, and whether it may have been applied."""
        key = self._request.headers.get("idempotency-key")
        if key and (self._may_be_applied or isinstance(error, HomeportError)):
            vars(error).update(outcome_unknown=self._may_be_applied, idempotency_key=key.decode())

    def _look_for_owner(self, owner: Region | None) -> Plan[None]:
        """Only the owner can serve the call, so it does not wait until that is due. One call asks for all."""
        left = self._last_retry - time.monotonic()
        if owner and owner.avoided and not owner.probed and left > 2 * _SHORTEST_ATTEMPT:
            yield from self._cluster.probe(owner, left)

    def _attempt_in_turn(self, region: Region) -> Plan[Answer | _Miss | None]:
        """Return None, with nothing sent, if the turn comes too late or the client has left the region meanwhile.

        Each region has a lane for reads, one for writes, and one for the requests that a cut would hold.
        """
        cluster = self._cluster
        if self._request.polls:
            return (yield from self._attempt(region))
        lane = cluster.transport.lane((region.name, "far" if self._far else self._request.writes))
        try:
            try:
                if place := lane.enter(self):
                    may_move = not self._pinned and not cluster.is_worse(region)
                    yield from completed(place, self._last_retry)
                    if time.monotonic() >= self._last_retry or (may_move and cluster.is_worse(region)):
                        return None
                return (yield from self._attempt(region))
            finally:
                lane.leave(self)
        finally:
            lane.leave(self)  # A signal may have cut the first short.

    def _attempt(self, region: Region) -> Plan[Answer | _Miss]:
        url = region.url
        began = time.monotonic()
        try:
            outcome = yield from self._ask(region, url)
        except Interrupted:
            region.abandon(url, began + self._request.wait)
            raise
        if isinstance(outcome, _Miss):
            self._note(outcome, region, url, began)
        return outcome

    def _ask(self, region: Region, url: str) -> Plan[Answer | _Miss]:
        cluster = self._cluster
        request = self._request
        if cluster.name is None:
            greeting = yield from cluster.transport.send(self._send("GET", url, "/healthz", {}, None))
            if isinstance(greeting, NoReply) or "homeport-cluster" not in greeting.headers:
                return _unanswered(url, greeting)
            cluster.name = cluster.name or greeting.headers["homeport-cluster"]
        headers = {"authorization": cluster.authorization, "homeport-cluster": cluster.name.encode(), **request.headers}
        send = self._send(request.method, url, request.path, headers, request.body)
        refused = False  # Only a refusal shows that a request which was sent has had no effect.
        try:
            reply = yield from cluster.transport.send(send)
            if isinstance(reply, NoReply) or reply.headers.get("homeport-cluster") != cluster.name:
                refused = isinstance(reply, Reply) and 400 <= reply.status < 500 and not _is_passing(reply)
                return _unanswered(url, reply)
            region.hear(url)
            if reply.status < 300:
                if request.writes and reply.body:
                    _json.decode(reply.body)  # If a proxy has garbled it, the error is raised here, and has the doubt.
                return Answer(reply, None, region)
            error = _refusal(reply)
            if error is None:
                return _unanswered(url, reply)
            refused = error.problem.get("outcome") != "unknown"
            return _Miss(error, from_node=True) if error.code in PASSING else Answer(reply, error, region)
        finally:
            if request.writes and send.sent and not refused:
                self._may_be_applied = True
                self._deadline = min(self._deadline, self._started + _KEY_PROTECTS)
                self._last_retry = min(self._last_retry, self._deadline)

    def _send(self, method: str, url: str, path: str, headers: dict[str, bytes], body: bytes | None) -> Send:
        usual = _WRITE_PATIENCE if self._request.writes else _READ_PATIENCE
        patience = self._request.wait + usual * 2 ** min(self._silences // 2, 8)
        deadline = max(self._deadline, time.monotonic() + _SHORTEST_ATTEMPT)
        return Send(method, url, path, headers, body, patience, deadline)

    def _note(self, miss: _Miss, region: Region, url: str, began: float) -> None:
        self._misses += 1
        self._silences += miss.silent
        self._asked.add(region)
        if miss.from_node:
            self._answering.add(region)
        if miss.from_node or self._cause is None or not self._cause.from_node:
            self._cause = miss
        if isinstance(miss.error, WrongClusterError):
            self._strangers.add(url)
        code = miss.error.code
        if code in _NEEDS_OTHER_REGION:
            self._far = True
            self._cluster.cut_off.add(self._request.kind)
        if code == "fenced":
            region.avoid()
        elif code == "owner_unreachable":
            region.trust()
        elif miss.silent:
            region.find_silent(url, began)
        elif code == "unavailable" or not miss.from_node:
            region.leave(url, 1)
        elif code in _THIS_NODE_ONLY:
            region.leave(url, 0)

    def _next_region(self, miss: _Miss, region: Region) -> Region:
        other = self._cluster.other(region)
        if other is None or self._pinned or miss.error.code == "overloaded":
            return region
        if self._cluster.is_worse(other) and not other.is_due():
            return region
        whole_region = miss.from_node and miss.error.code != "unavailable"
        other_may_serve = not other.avoided or other.is_due()
        other_is_better = (region.avoided and other_may_serve) or (miss.silent and other in self._answering)
        if not (whole_region or other_is_better or self._misses % _STRIKES_TO_AVOID == 0):
            return region
        other.claim_probe()
        return other

    def _may_appeal(self, answer: Answer) -> bool:
        """A credential made during a cut is known in one region only, so the far one's refusal proves little."""
        if self._pinned or answer.via is self._cluster.local or not _refuses_credential(answer):
            return False
        return self._cluster.local in self._answering or self._cluster.local not in self._asked

    def _pause_or_give_up(self) -> Plan[None]:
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
        addresses = sum(len(region.urls) for region in self._cluster.regions.values())
        hopeless = len(self._strangers) == addresses or isinstance(error, TooLargeError)
        if hopeless or now + pause > self._last_retry:
            raise error
        yield Pause(pause)
        slept = self._may_be_applied and time.time() - self._started_on >= _KEY_PROTECTS
        if slept or time.monotonic() >= self._deadline:  # The process was frozen.
            raise error


def _refuses_credential(answer: Answer) -> bool:
    return answer.error is not None and answer.error.code == "unauthenticated"


def _refusal(reply: Reply) -> HomeportError | None:
    """Return a node's refusal, or None if a proxy has put something else in its place."""
    try:
        error = from_problem(_json.decode(reply.body))
    except (HomeportError, KeyError, TypeError):
        return None
    error.request_id = reply.headers.get("homeport-request-id")
    return error


def _is_passing(reply: Reply) -> bool:
    return reply.status >= 500 or reply.status in (408, 429)


def _unanswered(url: str, reply: Reply | NoReply) -> _Miss:
    """Judge silence, or an answer that is not in the cluster's name, such as a proxy's."""
    if isinstance(reply, NoReply):
        kind = WrongClusterError if reply.untrusted else UnavailableError
        return _Miss(kind(f"{url}: {reply.reason}"), silent=reply.silent)
    said = f"{url} answers {reply.status} {reply.body[:300].decode(errors='replace').strip()}"
    if _is_passing(reply):
        return _Miss(UnavailableError(said))
    if reply.status in (413, 414, 431):
        return _Miss(TooLargeError(said))
    return _Miss(WrongClusterError(f"{said}; it is no node of this cluster, or of a release before 0.4.0"))
