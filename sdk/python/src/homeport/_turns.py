"""Bounds the requests that are under way, and so the sockets, however many calls are made at once."""

from collections import OrderedDict
from concurrent.futures import Future
from itertools import islice

from . import _process

TURNS_PER_LANE = 100


class Lane:
    """Gives out turns in the order asked for. Requests that a fault may hold for long have a lane to themselves."""

    def __init__(self) -> None:
        self._process = _process.current()
        # The first hold the turns, so there is no count to go wrong. A caller has a future until it is woken.
        self._callers: OrderedDict[object, Future[None] | None] = OrderedDict()

    def enter(self, caller: object) -> Future[None] | None:
        """Take a turn and return None, or return a future that is done when the turn comes."""
        with self._process.lock:
            place: Future[None] | None = Future() if len(self._callers) >= TURNS_PER_LANE else None
            self._callers[caller] = place
            return place

    def leave(self, caller: object) -> None:
        """Pass the caller's turn on, or end its wait for one, if it has either."""
        if self._process is not _process.current():
            return  # A child is only collecting its copy of the parent's call.
        with self._process.lock:
            self._callers.pop(caller, None)
            admitted = [(who, place) for who, place in islice(self._callers.items(), TURNS_PER_LANE) if place]
            for who, place in admitted:
                if not place.done():
                    place.set_result(None)
                if who in self._callers:
                    self._callers[who] = None
