"""A plan is a call without its waits: a generator that yields each wait, for a client to block on or to await.

A wait may end early, so the plan looks for itself at what has happened. If a wait is interrupted, as by a cancellation,
the plan is thrown an Interrupted, and gives up its connection and its turn.

A signal's handler may also raise between any two steps, even in a `finally`. So whatever a call holds is taken inside
the `try`, and given up in two nested `finally`s, by a function that may be cut short and called again.
"""

import contextlib
import selectors
import socket
import threading
import time
from collections.abc import Callable, Generator
from concurrent.futures import Future, wait
from dataclasses import dataclass
from typing import Any, Generic, TypeVar

T = TypeVar("T")

_LONGEST_WAIT = 3600.0  # seconds; the system takes no infinite time


class Interrupted(BaseException):
    """Carries a caller's own exception through a plan, which must not take it for a fault of the network."""

    def __init__(self, cause: BaseException) -> None:
        self.cause = cause


@dataclass(slots=True)
class Pause:
    seconds: float

    def block(self) -> None:
        time.sleep(self.seconds)


@dataclass(slots=True)
class SocketWait:
    """Wait until a socket can be read or written."""

    sock: socket.socket
    reading: bool
    writing: bool
    seconds: float

    def block(self) -> None:
        events = selectors.EVENT_READ * self.reading | selectors.EVENT_WRITE * self.writing
        # Unlike the default selector, these need no descriptor of their own.
        with getattr(selectors, "PollSelector", selectors.SelectSelector)() as selector:
            selector.register(self.sock, events)
            selector.select(self.seconds)


@dataclass(slots=True)
class FutureWait:
    """Wait until a future is done."""

    future: Future[Any]
    seconds: float

    def block(self) -> None:
        wait([self.future], self.seconds)


@dataclass(slots=True)
class Emit(Generic[T]):
    """Items for the caller of an iterator."""

    items: list[T]


Wait = Pause | SocketWait | FutureWait
Plan = Generator[Wait, None, T]
Stream = Generator[Wait | Emit[T], None, None]


def interrupt(plan: Generator[Any, None, Any], cause: BaseException) -> None:
    """End a plan whose caller has been interrupted. It may have ended already."""
    with contextlib.suppress(Interrupted):
        plan.throw(Interrupted(cause))


def until(moment: float) -> float:
    """Return the seconds to wait for a moment of the monotonic clock."""
    return min(max(moment - time.monotonic(), 0), _LONGEST_WAIT)


def completed(future: Future[Any], deadline: float) -> Plan[bool]:
    """Wait for a future, and return whether it was done by the deadline."""
    while not future.done():
        if time.monotonic() >= deadline:
            return False
        yield FutureWait(future, until(deadline))
    return True


def in_thread(work: Callable[[], T]) -> Future[T]:
    """Begin work that cannot be interrupted. Its thread delays neither other such work nor the program's exit."""
    future: Future[T] = Future()

    def run() -> None:
        try:
            future.set_result(work())
        except Exception as error:
            future.set_exception(error)

    try:
        threading.Thread(target=run, name="homeport", daemon=True).start()
    except RuntimeError:  # A program that is exiting can start no thread.
        run()
    return future
