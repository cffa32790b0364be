"""What only Python has: forks, threads, event loops and its own resolver."""

import asyncio
import json
import multiprocessing
import os
import socket
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace
from typing import Any

import pytest

from homeport import AsyncClient, Client, ClosedError, UnavailableError, _process
from homeport._connection import Connection, Origin
from homeport.testing import LocalCluster

pytestmark = pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")


def in_children(count: int, work: Any) -> None:
    children = [multiprocessing.get_context("fork").Process(target=work, args=(i,), daemon=True) for i in range(count)]
    for child in children:
        child.start()
    for child in children:
        child.join(60)
    assert [child.exitcode for child in children] == [0] * count


def test_forked_workers_get_their_own_answers(cluster: LocalCluster, db: Client, tenant: str) -> None:
    awaited = AsyncClient.from_cluster_file(cluster.file)
    db.commit(tenant, [{"put": str(worker), "value": worker} for worker in range(4)], durability="both")
    asyncio.run(awaited.get(tenant, "0"))

    async def read(worker: int) -> None:
        for _ in range(100):
            assert db.get(tenant, str(worker)).value == worker
            assert (await awaited.get(tenant, str(worker))).value == worker

    def work(worker: int) -> None:
        asyncio.run(read(worker))
        db.close()

    in_children(4, work)
    asyncio.run(read(0))


def test_a_fork_leaves_no_lock_held(db: Client, tenant: str) -> None:
    held, forked = threading.Event(), threading.Event()

    def hold() -> None:
        with _process.current().lock:
            held.set()
            forked.wait()

    threading.Thread(target=hold).start()
    held.wait()
    try:
        in_children(1, lambda _: db.put(tenant, "k", 1))
    finally:
        forked.set()


def test_a_write_that_is_cancelled_or_closed_on_has_its_doubt() -> None:
    async def main(silent: socket.socket) -> None:
        db = AsyncClient(east=[f"http://127.0.0.1:{silent.getsockname()[1]}"], token="t", cluster="c")
        writes = [asyncio.create_task(db.put("acme", "k", 1, idempotency_key=str(i))) for i in range(101)]
        accepted = [(await asyncio.to_thread(silent.accept))[0] for _ in range(100)]
        for connection in accepted:
            await asyncio.to_thread(connection.recv, 1)
        await db.aclose()
        writes[0].cancel()
        errors: list[Any] = []
        for write in writes:
            with pytest.raises((asyncio.CancelledError, ClosedError)) as ended:
                await write
            errors.append(ended.value)
        assert [error.idempotency_key for error in errors] == [str(i) for i in range(101)]
        assert [error.outcome_unknown for error in errors] == [True] * 100 + [False]  # The last had no turn.
        for connection in accepted:
            connection.close()

    with socket.create_server(("127.0.0.1", 0), backlog=200) as silent:
        asyncio.run(main(silent))


@pytest.mark.parametrize("timeout", [30, 7200])
@pytest.mark.parametrize("running", ["monotonic", "time"])  # In a machine's sleep only the calendar runs.
def test_a_process_that_was_frozen_for_an_hour_repeats_no_write(
    timeout: int, running: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    clock = getattr(time, running)
    monkeypatch.setattr(time, "sleep", lambda _: monkeypatch.setattr(time, running, lambda: clock() + 3600))
    with socket.create_server(("127.0.0.1", 0)) as node, ThreadPoolExecutor(1) as thread:
        db = Client(east=[f"http://127.0.0.1:{node.getsockname()[1]}"], token="t", cluster="c", timeout=timeout)
        write = thread.submit(db.put, "acme", "k", 1)
        with node.accept()[0] as connection:
            connection.recv(4096)
        with pytest.raises(UnavailableError, match="may have been applied"):
            write.result()
        node.setblocking(False)
        with pytest.raises(BlockingIOError):
            node.accept()


def test_a_slow_lookup_is_no_silence(cluster: LocalCluster, tenant: str, monkeypatch: pytest.MonkeyPatch) -> None:
    look_up, lookups = socket.getaddrinfo, []

    def slowly(host: str, port: int, **options: int) -> Any:
        if "flags" in options:
            return look_up(host, port, **options)
        lookups.append(host)
        time.sleep(2.5)
        return look_up(host, port, **options)

    monkeypatch.setattr(socket, "getaddrinfo", slowly)
    file = json.loads(cluster.file.read_text())
    url = file["regions"]["east"][0]["http"].replace("127.0.0.1", "localhost")

    async def main() -> None:
        async with AsyncClient(east=[url], token=file["token"], ca=file["ca"]) as db:
            await asyncio.gather(*(db.tenant(tenant) for _ in range(10)))

    asyncio.run(main())
    assert lookups == ["localhost"]


def test_a_name_that_is_never_found_is_left(
    cluster: LocalCluster, tenant: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    look_up, over = socket.getaddrinfo, threading.Event()

    def hanging(host: str, port: int, **options: int) -> Any:
        if host == "east.test" and "flags" not in options:
            over.wait()
            raise socket.gaierror(socket.EAI_AGAIN, "no nameserver answers")
        return look_up(host, port, **options)

    monkeypatch.setattr(socket, "getaddrinfo", hanging)
    file = json.loads(cluster.file.read_text())
    urls = ["https://east.test:1", file["regions"]["east"][0]["http"]]
    try:
        with Client(east=urls, token=file["token"], ca=file["ca"]) as db:
            assert db.tenant(tenant)["tenant"] == tenant
    finally:
        over.set()


def test_a_send_that_takes_no_bytes_is_no_progress() -> None:
    connection = Connection(Origin.of("http://east.test"), socket.AF_INET)
    connection.begin("GET", "/healthz", {}, None)
    connection.close()
    vars(connection)["_sock"] = SimpleNamespace(send=lambda _: 0)  # as gevent's TLS does when it is full
    assert not connection.push()


def test_a_loop_that_watches_no_sockets_will_do(cluster: LocalCluster, tenant: str) -> None:
    class LikeWindows(asyncio.SelectorEventLoop):
        def add_reader(self, *_: Any) -> None:  # type: ignore[override]
            raise NotImplementedError

        add_writer = add_reader  # type: ignore[assignment]

    with asyncio.Runner(loop_factory=LikeWindows) as runner:
        assert runner.run(AsyncClient.from_cluster_file(cluster.file).put(tenant, "k", 1)).seq == 1


def test_a_request_carries_the_callers_trace(monkeypatch: pytest.MonkeyPatch) -> None:
    parent = f"00-{os.urandom(16).hex()}-{os.urandom(8).hex()}-01"
    propagate = SimpleNamespace(inject=lambda headers: headers.update(traceparent=parent))
    monkeypatch.setitem(sys.modules, "opentelemetry.propagate", propagate)
    with socket.create_server(("127.0.0.1", 0)) as node, ThreadPoolExecutor(1) as thread:
        db = Client(east=[f"http://127.0.0.1:{node.getsockname()[1]}"], token="t", cluster="c")
        read = thread.submit(db.get, "acme", "k")
        with node.accept()[0] as connection:
            assert f"traceparent: {parent}".encode() in connection.recv(4096)
            db.close()
            assert isinstance(read.exception(), ClosedError)
