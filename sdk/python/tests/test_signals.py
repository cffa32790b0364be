"""A signal's handler may raise anywhere in a call. These tests raise at each line in turn."""

import asyncio
import dis
import functools
import gc
import inspect
import itertools
import linecache
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import FrameType
from typing import Any

import pytest

import homeport
from homeport import AsyncClient, Client, _process
from homeport._turns import TURNS_PER_LANE, Lane
from homeport.testing import LocalCluster

PACKAGE = str(Path(homeport.__file__).parent)


class TimeLimit(BaseException):
    pass


def no_handler_runs(frame: FrameType, entered: set[tuple[FrameType, int]]) -> bool:
    """Python traces a bare `try:` and the end of a `with`, but runs no signal's handler there."""
    if frame.f_code.co_code[frame.f_lasti] == dis.opmap["NOP"]:
        return True
    if not linecache.getline(frame.f_code.co_filename, frame.f_lineno).lstrip().startswith("with "):
        return False
    entered ^= {(frame, frame.f_lineno)}
    return (frame, frame.f_lineno) not in entered


async def interrupted_at(line: int, call: Callable[[], Any]) -> TimeLimit | None:
    """Make a call that is interrupted once it has run so many of the package's lines, unless it ends first."""
    lines = itertools.count()
    entered: set[tuple[FrameType, int]] = set()

    def trace(frame: FrameType, event: str, _: object) -> Any:
        # A generator expression may be traced as it is collected, and the loop calls `wake`: neither reaches a caller.
        if not frame.f_code.co_filename.startswith(PACKAGE) or frame.f_code.co_name in ("<genexpr>", "wake"):
            return None
        if event == "line" and not no_handler_runs(frame, entered) and next(lines) == line:
            raise TimeLimit
        return trace

    gc.disable()  # lest the exception be raised in a finalizer
    sys.settrace(trace)
    try:
        await result_of(call())
    except TimeLimit as error:
        return error
    finally:
        sys.settrace(None)
        gc.enable()
    return None


async def result_of(outcome: Any) -> Any:
    return await outcome if inspect.isawaitable(outcome) else outcome


def lock_is_free() -> bool:
    lock = _process.current().lock
    if free := lock.acquire(blocking=False):
        lock.release()
    return free


# A socket that is between the pool and a call is closed as it is collected.
@pytest.mark.filterwarnings("ignore::ResourceWarning")
@pytest.mark.parametrize("kind", [Client, AsyncClient])
@pytest.mark.parametrize("writes", [False, True])
def test_an_interrupted_call_leaves_nothing_behind(
    cluster: LocalCluster, tenant: str, kind: type[Client], writes: bool
) -> None:
    db: Any = kind.from_cluster_file(cluster.file, timeout=10)
    pool = db._calls.cluster.transport._pool()

    def call() -> Any:
        return db.put(tenant, "ann", 111) if writes else db.get(tenant, "ann")

    async def main(other_thread: ThreadPoolExecutor) -> None:
        await result_of(db.commit(tenant, [{"put": "ann", "value": 111}, {"put": "ben", "value": 222}]))
        watched = asyncio.get_running_loop()._selector.get_map()  # type: ignore[attr-defined]
        for line in itertools.count():
            # While this is kept, its traceback keeps the call's frames from being collected.
            error = await interrupted_at(line, call)
            if error is None:
                assert line > 100
                return
            assert other_thread.submit(lock_is_free).result()
            assert getattr(error, "outcome_unknown", True)
            assert db._calls.tokens.of(tenant)
            assert len(watched) == 1  # the loop's own pipe
            assert not pool.busy
            assert not any(lane._callers for lane in pool.lanes.values())
            assert (await result_of(db.get(tenant, "ben"))).value == 222

    with ThreadPoolExecutor(1) as other_thread:
        asyncio.run(main(other_thread))
    db._calls.cluster.transport.close()
    gc.collect()


def test_a_turn_that_is_left_twice_is_passed_on_once() -> None:
    for line in itertools.count():
        lane = Lane()
        *_, first, second = [lane.enter(caller) for caller in range(TURNS_PER_LANE + 2)]
        error = asyncio.run(interrupted_at(line, functools.partial(lane.leave, 0)))
        lane.leave(0)
        assert [place and place.done() for place in (first, second)] == [True, False]
        if error is None:
            return
