"""Carries plans out, on asyncio's loop."""

import asyncio
import ssl
from collections.abc import AsyncIterator, Callable, Coroutine
from typing import Any, Concatenate, ParamSpec, Self, TypeVar

import httpx

from ._base import KEPT_CONNECTIONS, BaseClient, http_request, no_reply
from ._calls import Calls
from ._plan import Emit, NoReply, Pause, Plan, Reply, Send, Stream
from ._signature import described

P = ParamSpec("P")
T = TypeVar("T")


def _method(
    make: Callable[Concatenate[Calls, P], Plan[T]],
) -> Callable[Concatenate["AsyncClient", P], Coroutine[Any, Any, T]]:
    async def method(client: "AsyncClient", /, *args: P.args, **kwargs: P.kwargs) -> T:
        plan = make(client._calls, *args, **kwargs)
        outcome = None
        while True:
            try:
                step = plan.send(outcome)
            except StopIteration as end:
                result: T = end.value
                return result
            outcome = await client._perform(step)

    return described(method, make)


def _iterator(
    make: Callable[Concatenate[Calls, P], Stream[T]],
) -> Callable[Concatenate["AsyncClient", P], AsyncIterator[T]]:
    async def iterator(client: "AsyncClient", /, *args: P.args, **kwargs: P.kwargs) -> AsyncIterator[T]:
        plan = make(client._calls, *args, **kwargs)
        outcome = None
        while True:
            try:
                step = plan.send(outcome)
            except StopIteration:
                return
            if isinstance(step, Emit):
                for item in step.items:
                    yield item
            else:
                outcome = await client._perform(step)

    return described(iterator, make, AsyncIterator)


class AsyncClient(BaseClient):
    """A client for asyncio. Make one for each event loop.

    A write that is cancelled may still be applied. Give it your own `idempotency_key` if you will repeat it.
    """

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

    async def aclose(self) -> None:
        """Close the connections. On a session this does nothing."""
        if self._owns_connections:
            await self._http.aclose()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.aclose()

    def _connect(self, verify: ssl.SSLContext, limits: httpx.Limits) -> None:
        self._http = httpx.AsyncClient(verify=verify, limits=limits, trust_env=False)
        # Further calls queue here. httpx would look at every one that waits, whenever any ends.
        self._turns = asyncio.Semaphore(KEPT_CONNECTIONS)

    async def _perform(self, step: Send | Pause) -> Reply | NoReply | None:
        if isinstance(step, Pause):
            await asyncio.sleep(step.seconds)
            return None
        begun = False
        try:
            async with asyncio.timeout(step.left), self._turns:
                begun = True
                response = await self._http.send(http_request(step))
        except TimeoutError:
            return NoReply("no answer before the deadline", sent=begun, silent=begun)
        except httpx.RequestError as error:
            return no_reply(error)
        return Reply(response.status_code, dict(response.headers.items()), response.content)
