"""One connection of HTTP/1.1, whose socket never blocks. h11 does the protocol."""

import contextlib
import errno
import os
import socket
import ssl
import time
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any, NamedTuple
from urllib.parse import urlsplit

import h11

from . import _process
from ._plan import Plan, SocketWait, until

_WOULD_BLOCK = (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError)
_CONNECTING = (0, errno.EINPROGRESS, errno.EWOULDBLOCK, errno.EINTR)
_CHUNK_BYTES = 256 << 10
_UNSENT_BYTES = 32 << 10


class Origin(NamedTuple):
    """Where a node listens."""

    secure: bool
    host: str
    port: int
    authority: bytes

    @classmethod
    def of(cls, url: str) -> "Origin":
        """Raise ValueError unless the URL has just a scheme, a host and perhaps a port."""
        parts = urlsplit(url)
        extra = parts.path.removeprefix("/") or parts.query or parts.fragment or "@" in parts.netloc
        if parts.scheme not in ("http", "https") or not parts.hostname or extra or len(url.split()) > 1:
            raise ValueError("it has more or less than a scheme, a host and a port")
        secure = parts.scheme == "https"
        host = parts.hostname.encode("idna").decode()
        usual_port = 443 if secure else 80
        port = parts.port or usual_port
        authority = f"[{host}]" if ":" in host else host
        if port != usual_port:  # A proxy may match the header against the bare name.
            authority += f":{port}"
        return cls(secure, host, port, authority.encode())


@dataclass(slots=True)
class Reply:
    status: int
    headers: Mapping[str, str]
    body: bytes


@dataclass(slots=True)
class Received:
    """The part of an answer that has come. It belongs to one exchange, and never to the connection."""

    head: h11.Response | None = None
    chunks: list[bytes] = field(default_factory=list)


class Connection:
    """Carries one request at a time. Its methods raise OSError or h11.ProtocolError once it is of no more use."""

    def __init__(self, origin: Origin, family: int) -> None:
        self.origin = origin
        self.idle_since = 0.0
        self._process = _process.current()
        self._http = h11.Connection(h11.CLIENT)
        self._unsent = memoryview(b"")
        self._sock = socket.socket(family, socket.SOCK_STREAM)
        self._sock.setblocking(False)

    def open(self, address: Any, trust: ssl.SSLContext, deadline: float) -> Plan[None]:
        self._sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        # The kernel then takes a body only as fast as the line does, so that a send shows bytes to be moving.
        with contextlib.suppress(AttributeError, OSError):
            self._sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, _UNSENT_BYTES)
        failure = self._sock.connect_ex(address)
        while failure in _CONNECTING and not self._is_connected():
            yield self._wait_to_open(deadline, writing=True)
            failure = self._sock.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
        if failure not in _CONNECTING:
            raise ConnectionError(os.strerror(failure))
        if not self.origin.secure:
            return
        secured = trust.wrap_socket(self._sock, server_hostname=self.origin.host, do_handshake_on_connect=False)
        self._sock = secured
        while True:
            try:
                return secured.do_handshake()
            except _WOULD_BLOCK as blocked:
                writing = isinstance(blocked, ssl.SSLWantWriteError)
            yield self._wait_to_open(deadline, writing)

    def begin(self, method: str, path: str, headers: Mapping[str, bytes], body: bytes | None) -> None:
        """Prepare a request, for `push` to send."""
        fields = [(b"host", self.origin.authority), *((name.encode(), value) for name, value in headers.items())]
        if body is not None:
            fields.append((b"content-length", b"%d" % len(body)))
        message = self._http.send(h11.Request(method=method, target=path, headers=fields))
        if body:
            message += self._http.send(h11.Data(body))
        message += self._http.send(h11.EndOfMessage())
        self._unsent = memoryview(message)

    def push(self) -> bool:
        """Send some of the request, and return whether any bytes moved."""
        if not self._unsent:
            return False
        try:
            sent = self._sock.send(self._unsent[:_CHUNK_BYTES])
        except _WOULD_BLOCK:
            return False
        except (ConnectionError, ssl.SSLEOFError):
            # The other end may have refused the request before it hung up, and `pull` finds out.
            self._http.send_failed()
            sent = len(self._unsent)
        self._unsent = self._unsent[sent:]
        return sent > 0  # A full socket of gevent's TLS takes nothing, and does not raise.

    def pull(self) -> bool:
        """Receive what has come, and return whether anything had. A hang-up counts."""
        try:
            data = self._sock.recv(_CHUNK_BYTES)
        except _WOULD_BLOCK:
            return False
        if not data and self._http.their_state in (h11.IDLE, h11.SEND_RESPONSE):
            raise ConnectionError("it hung up without an answer")
        self._http.receive_data(data)
        return True

    def reply(self, received: Received) -> Reply | None:
        """Add to what has been received, and return the answer if that is all of it."""
        while (event := self._http.next_event()) not in (h11.NEED_DATA, h11.PAUSED):
            if isinstance(event, h11.Response):
                received.head = event
            elif isinstance(event, h11.Data):
                received.chunks.append(event.data)
            elif isinstance(event, h11.EndOfMessage) and received.head is not None:
                headers = {name.decode(): value.decode(errors="replace") for name, value in received.head.headers}
                return Reply(received.head.status_code, headers, b"".join(received.chunks))
        return None

    def wait(self, moment: float) -> SocketWait:
        """Return the wait until bytes can move, or until the moment."""
        return SocketWait(self._sock, True, bool(self._unsent), until(moment))

    def recycle(self) -> bool:
        """Make ready for another request, if a whole request has had a whole answer and nothing more has come."""
        done = self._http.our_state is h11.DONE and self._http.their_state is h11.DONE
        if not done or self._unsent or self._http.trailing_data[0]:
            return False
        self._http.start_next_cycle()
        self.idle_since = time.monotonic()
        return True

    def is_quiet(self) -> bool:
        """Whether the other end has neither hung up nor spoken while the connection was idle."""
        try:
            return not self.pull()
        except OSError:
            return False

    def hang_up(self) -> None:
        """Wake whoever waits on it. The node sees the end even if a forked child still has a copy of the socket."""
        with contextlib.suppress(OSError):
            socket.socket.shutdown(self._sock, socket.SHUT_RDWR)  # beneath TLS, whose state is another thread's

    def close(self) -> None:
        """Free the socket. A forked child closes only its copy, and its parent's connection goes on."""
        if self._process is _process.current():
            self.hang_up()
        self._sock.close()

    def _is_connected(self) -> bool:
        try:
            self._sock.getpeername()
        except OSError:
            return False
        return True

    def _wait_to_open(self, deadline: float, writing: bool) -> SocketWait:
        if time.monotonic() >= deadline:
            raise TimeoutError("no connection in time")
        return SocketWait(self._sock, not writing, writing, until(deadline))
