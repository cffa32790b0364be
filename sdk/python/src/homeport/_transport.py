"""Sends one HTTP request, and says whether a node may have received it if no answer comes.

Invariants:

- A connection belongs to one request at a time, in the process that opened it. It goes back to the pool only as the
  last step of an exchange that ended whole, so no answer can reach another call.
- Nothing waits beyond the request's deadline.
- A node is silent once no byte has moved for the request's patience. A name's lookup has a patience of its own.
"""

import functools
import socket
import ssl
import sys
import time
from collections import defaultdict
from collections.abc import Hashable, Iterable, Sequence
from concurrent.futures import Future
from dataclasses import dataclass
from typing import Any

import h11

from . import _process
from ._connection import Connection, Origin, Received, Reply
from ._plan import Plan, completed, in_thread
from ._turns import TURNS_PER_LANE, Lane
from .errors import ClosedError

# All times are in seconds.
_CONNECT_PATIENCE = 2.0
_LOOKUP_PATIENCE = 6.0  # A resolver asks its second nameserver after 5 s.
_HEALTH_PATIENCE = 1.0
_LONGEST_IDLE = 60.0
_LOOKUP_LIFE = 30.0
_SLOWEST_LINE = 100_000  # bytes a second

_Addresses = Sequence[tuple[Any, ...]]  # as getaddrinfo returns them


@dataclass(slots=True, eq=False)
class Send:
    """One HTTP request."""

    method: str
    url: str
    path: str
    headers: dict[str, bytes]
    body: bytes | None
    patience: float
    """Seconds for which the node may be silent."""
    deadline: float
    sent: bool = False
    """The transport sets this before the first byte leaves, so it holds however the request ends."""


@dataclass(slots=True)
class NoReply:
    reason: str
    silent: bool
    """The time ran out, and nothing was refused."""
    untrusted: bool
    """What listens there has no certificate of the cluster's."""


class _Pool:
    """What a client has in one process."""

    def __init__(self) -> None:
        self.process = _process.current()
        self.idle: list[Connection] = []  # the oldest first
        self.busy: dict[Send, Connection] = {}
        self.lanes: dict[Hashable, Lane] = defaultdict(Lane)
        self.lookups: dict[Origin, tuple[Future[_Addresses], float]] = {}  # each with the time at which it began

    def __del__(self) -> None:
        for connection in (*self.idle, *self.busy.values()):
            connection.close()

    def take(self, origin: Origin, send: Send) -> Connection | None:
        """Return an idle connection that is still open."""
        with self.process.lock:
            while self.idle and self.idle[0].idle_since < time.monotonic() - _LONGEST_IDLE:
                self.idle.pop(0).close()
            while found := next((c for c in reversed(self.idle) if c.origin == origin), None):
                self.idle.remove(found)
                if found.is_quiet():
                    self.busy[send] = found
                    return found
                found.close()
            return None

    def keep(self, send: Send) -> None:
        """Take back the connection of a request that has had its whole answer, if it can carry another."""
        with _process.current().lock:
            if self.busy[send].recycle():
                self.idle.append(self.busy.pop(send))
            while len(self.idle) > TURNS_PER_LANE:
                self.idle.pop(0).close()

    def drop(self, send: Send) -> None:
        """Close the connection that a request still has, if any."""
        with _process.current().lock:  # A child may be collecting its copy of the parent's call.
            if send in self.busy:
                self.busy[send].close()
                del self.busy[send]

    def look_up(self, origin: Origin) -> Future[_Addresses]:
        """Return the lookup that the origin's new connections share. It goes on if they give up."""
        with self.process.lock:
            lookup, began = self.lookups.get(origin, (None, 0.0))
            now = time.monotonic()
            if lookup is None or (lookup.done() and now > began + _LOOKUP_LIFE):
                lookup = _look_up(origin)
                self.lookups[origin] = lookup, now
            return lookup


class Transport:
    """The connections of a client and all its sessions. After a fork the child makes its own."""

    def __init__(self, urls: Iterable[str], trust: ssl.SSLContext) -> None:
        self._origins = {url: Origin.of(url) for url in urls}
        self._trust = trust
        self._closed = False
        self._last_pool = _Pool()

    def lane(self, name: Hashable) -> Lane:
        pool = self._pool()
        with pool.process.lock:
            return pool.lanes[name]

    def send(self, send: Send) -> Plan[Reply | NoReply]:
        """Raise only if the client is closed, or the call is interrupted."""
        self._check_open()
        pool = self._pool()
        origin = self._origins[send.url]
        try:
            try:
                connection = pool.take(origin, send) or (yield from self._connect(pool, origin, send))
                reply = yield from self._exchange(connection, send)
                with _process.current().lock:
                    if not self._closed:
                        pool.keep(send)
                return reply
            finally:
                pool.drop(send)
        except (OSError, h11.ProtocolError) as error:
            self._check_open()
            silent = isinstance(error, TimeoutError)
            return NoReply(str(error), silent, untrusted=isinstance(error, ssl.SSLCertVerificationError))
        finally:
            pool.drop(send)  # A signal may have cut the first short.

    def close(self) -> None:
        """Close the idle connections, and end the requests on the others. Each that waits for a turn then ends too."""
        pool = self._pool()
        with pool.process.lock:
            self._closed = True
            while pool.idle:
                pool.idle.pop().close()
            for connection in tuple(pool.busy.values()):
                connection.hang_up()

    def _pool(self) -> _Pool:
        process = _process.current()
        with process.lock:
            if self._last_pool.process is not process:
                self._last_pool = _Pool()
            return self._last_pool

    def _check_open(self) -> None:
        if self._closed:
            raise ClosedError("the client is closed")

    def _connect(self, pool: _Pool, origin: Origin, send: Send) -> Plan[Connection]:
        lookup = pool.look_up(origin)
        if not (yield from completed(lookup, min(time.monotonic() + _LOOKUP_PATIENCE, send.deadline))):
            raise TimeoutError("its name was not looked up in time")
        try:
            *earlier, last = lookup.result()
            for address in earlier:
                try:
                    return (yield from self._open(pool, origin, address, send))
                except OSError:
                    pool.drop(send)
            return (yield from self._open(pool, origin, last, send))
        except OSError:
            pool.lookups.pop(origin, None)  # The node may come back at another address.
            raise

    def _open(self, pool: _Pool, origin: Origin, address: tuple[Any, ...], send: Send) -> Plan[Connection]:
        family, *_, place = address
        with pool.process.lock:
            self._check_open()
            connection = Connection(origin, family)
            pool.busy[send] = connection
        yield from connection.open(place, self._trust, min(time.monotonic() + _CONNECT_PATIENCE, send.deadline))
        return connection

    def _exchange(self, connection: Connection, send: Send) -> Plan[Reply]:
        self._check_open()
        if time.monotonic() >= send.deadline:
            raise TimeoutError("no connection before the deadline")
        connection.begin(send.method, send.path, send.headers | _trace_headers(), send.body)
        received = Received()
        send.sent = True
        moved_at = time.monotonic()
        silent_at = moved_at + send.patience
        while True:
            # The socket is looked at before the clock, so that a stall of this process is not taken for the node's.
            pushed = connection.push()
            pulled = not pushed and connection.pull()
            if pulled and (reply := connection.reply(received)):
                return reply
            now = time.monotonic()
            if now >= send.deadline:
                raise TimeoutError("no answer before the deadline")
            if pushed or pulled:
                moved_at = now
                silent_at = now + send.patience
            elif now < silent_at:
                yield connection.wait(min(silent_at, send.deadline))
            elif (yield from self._may_be_receiving(send, now - moved_at)):
                silent_at = time.monotonic() + send.patience
            else:
                raise TimeoutError("no answer in time")

    def _may_be_receiving(self, send: Send, quiet_for: float) -> Plan[bool]:
        """Whether a large body may still be leaving buffers on its way, such as a proxy's, for a node that is alive."""
        if len(send.body or b"") < quiet_for * _SLOWEST_LINE:
            return False
        deadline = min(time.monotonic() + _HEALTH_PATIENCE, send.deadline)
        health = yield from self.send(Send("GET", send.url, "/healthz", {}, None, _HEALTH_PATIENCE, deadline))
        return isinstance(health, Reply) and health.status == 200


def _look_up(origin: Origin) -> Future[_Addresses]:
    addresses = functools.partial(socket.getaddrinfo, origin.host, origin.port, type=socket.SOCK_STREAM)
    numeric: Future[_Addresses] = Future()
    try:
        numeric.set_result(addresses(flags=socket.AI_NUMERICHOST))
    except OSError:
        return in_thread(addresses)
    return numeric


def _trace_headers() -> dict[str, bytes]:
    """Return the headers of the caller's span, if the program uses OpenTelemetry."""
    headers: dict[str, str] = {}
    if propagate := sys.modules.get("opentelemetry.propagate"):
        propagate.inject(headers)
    return {name: value.encode() for name, value in headers.items()}
