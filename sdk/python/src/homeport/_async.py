"""Carries plans out, on asyncio's loop."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable, Coroutine
from concurrent.futures import Future
from typing import Any, Concatenate, ParamSpec, Self, TypeVar

from . import _process
from ._base import BaseClient
from ._calls import Calls
from ._plan import Emit, FutureWait, Plan, SocketWait, Stream, Wait, in_thread, interrupt
from ._signature import described

P = ParamSpec("P")
T = TypeVar("T")


async def _wait(wait: Wait) -> None:
    loop = asyncio.get_running_loop()
    process = _process.current()
    woken = loop.create_future()

    def wake() -> None:
        if not woken.done():
            woken.set_result(None)

    def wake_from_thread(_: Future[Any]) -> None:
        with contextlib.suppress(RuntimeError):  # The loop has been closed.
            loop.call_soon_threadsafe(wake)

    def unwatch() -> None:
        # A forked child shares the loop's selector with its parent, and must leave it alone.
        if isinstance(wait, SocketWait) and process is _process.current():
            with contextlib.suppress(NotImplementedError):
                loop.remove_reader(descriptor)
                loop.remove_writer(descriptor)

    descriptor = wait.sock.fileno() if isinstance(wait, SocketWait) else -1
    timer = loop.call_later(wait.seconds, wake)
    try:
        try:
            if isinstance(wait, FutureWait):
                wait.future.add_done_callback(wake_from_thread)
            elif isinstance(wait, SocketWait) and not _watch(loop, wait, wake):
                in_thread(wait.block).add_done_callback(wake_from_thread)
            await woken
        finally:
            unwatch()
    except BaseException:
        unwatch()  # A signal may have cut the first short.
        raise
    finally:
        timer.cancel()


def _watch(loop: asyncio.AbstractEventLoop, wait: SocketWait, wake: Callable[[], None]) -> bool:
    """Return whether the loop watches sockets. The default one on Windows does not."""
    try:
        if wait.reading:
            loop.add_reader(wait.sock.fileno(), wake)
        if wait.writing:
            loop.add_writer(wait.sock.fileno(), wake)
    except NotImplementedError:
        return False
    return True


def _method(
    make: Callable[Concatenate[Calls, P], Plan[T]],
) -> Callable[Concatenate["AsyncClient", P], Coroutine[Any, Any, T]]:
    async def method(client: "AsyncClient", /, *args: P.args, **kwargs: P.kwargs) -> T:
        plan = make(client._calls, *args, **kwargs)
        try:
            while True:
                try:
                    step = next(plan)
                except StopIteration as end:
                    result: T = end.value
                    return result
                await _wait(step)
        except BaseException as cause:
            interrupt(plan, cause)
            raise

    return described(method, make)


def _iterator(
    make: Callable[Concatenate[Calls, P], Stream[T]],
) -> Callable[Concatenate["AsyncClient", P], AsyncIterator[T]]:
    async def iterator(client: "AsyncClient", /, *args: P.args, **kwargs: P.kwargs) -> AsyncIterator[T]:
        plan = make(client._calls, *args, **kwargs)
        try:
            for step in plan:
                if isinstance(step, Emit):
                    for item in step.items:
                        yield item
                else:
                    await _wait(step)
        except BaseException as cause:
            interrupt(plan, cause)
            raise

    return described(iterator, make, AsyncIterator)


class AsyncClient(BaseClient):
    """A client for asyncio. Make one for a program.

    A write that is cancelled may still be applied. Its CancelledError then has `outcome_unknown` and `idempotency_key`.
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
        """Close the connections, and end any calls with ClosedError. On a session this does nothing."""
        if self._owns_connections:
            self._calls.cluster.transport.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.aclose()
