"""Carries plans out, in the caller's thread."""

import ssl
import time
from collections.abc import Callable, Iterator
from typing import Concatenate, ParamSpec, Self, TypeVar

import httpx

from ._base import BaseClient, http_request, no_reply
from ._calls import Calls
from ._plan import Emit, NoReply, Pause, Plan, Reply, Send, Stream
from ._signature import described

P = ParamSpec("P")
T = TypeVar("T")


def _method(make: Callable[Concatenate[Calls, P], Plan[T]]) -> Callable[Concatenate["Client", P], T]:
    def method(client: "Client", /, *args: P.args, **kwargs: P.kwargs) -> T:
        plan = make(client._calls, *args, **kwargs)
        outcome = None
        while True:
            try:
                step = plan.send(outcome)
            except StopIteration as end:
                result: T = end.value
                return result
            outcome = client._perform(step)

    return described(method, make)


def _iterator(make: Callable[Concatenate[Calls, P], Stream[T]]) -> Callable[Concatenate["Client", P], Iterator[T]]:
    def iterator(client: "Client", /, *args: P.args, **kwargs: P.kwargs) -> Iterator[T]:
        plan = make(client._calls, *args, **kwargs)
        outcome = None
        while True:
            try:
                step = plan.send(outcome)
            except StopIteration:
                return
            if isinstance(step, Emit):
                yield from step.items
            else:
                outcome = client._perform(step)

    return described(iterator, make, Iterator)


class Client(BaseClient):
    """A client whose calls block. Make one for a process, and share it between threads."""

    create_tenant = _method(Calls.create_tenant)
    tenant = _method(Calls.tenant)
    tenants = _iterator(Calls.tenants)
    put = _method(Calls.put)
    merge = _method(Calls.merge)
    add = _method(Calls.add)
    delete = _method(Calls.delete)
    next = _method(Calls.next)
    commit = _method(Calls.commit)
    get = _method(Calls.get)
    get_many = _method(Calls.get_many)
    page = _method(Calls.page)
    records = _iterator(Calls.records)
    put_index = _method(Calls.put_index)
    delete_index = _method(Calls.delete_index)
    indexes = _method(Calls.indexes)
    wait_for_index = _method(Calls.wait_for_index)
    query = _iterator(Calls.query)
    query_page = _method(Calls.query_page)
    stranded = _iterator(Calls.stranded)
    replay = _method(Calls.replay)
    discard = _method(Calls.discard)
    changes = _iterator(Calls.changes)

    def close(self) -> None:
        """Close the connections. On a session this does nothing."""
        if self._owns_connections:
            self._http.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _connect(self, verify: ssl.SSLContext, limits: httpx.Limits) -> None:
        self._http = httpx.Client(verify=verify, limits=limits, trust_env=False)

    def _perform(self, step: Send | Pause) -> Reply | NoReply | None:
        if isinstance(step, Pause):
            time.sleep(step.seconds)
            return None
        try:
            response = self._http.send(http_request(step))
        except httpx.RequestError as error:
            return no_reply(error)
        return Reply(response.status_code, dict(response.headers.items()), response.content)
