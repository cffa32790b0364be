"""Bounds the requests that are under way, and so the sockets, however many calls are made at once."""

from collections import deque
from concurrent.futures import Future

from . import _process

TURNS_PER_LANE = 100


class Lane:
    """Gives out turns in the order asked for. Requests that a fault may hold for long have a lane to themselves."""

    def __init__(self) -> None:
        self._process = _process.current()
        self._free = TURNS_PER_LANE
        self._waiting: deque[Future[None]] = deque()

    def enter(self) -> Future[None] | None:
        """Take a turn and return None, or return a future that is done when the turn comes. Pass either to `leave`."""
        with self._process.lock:
            if self._free > 0:
                self._free -= 1
                return None
            place: Future[None] = Future()
            self._waiting.append(place)
            return place

    def leave(self, place: Future[None] | None) -> None:
        """Pass a turn on, or stop waiting for one."""
        if self._process is not _process.current():
            return  # A child is only collecting its copy of the parent's call.
        with self._process.lock:
            if place is not None and place.cancel():
                return
            while self._waiting:
                following = self._waiting.popleft()
                if not following.cancelled():
                    following.set_result(None)
                    return
            self._free += 1
