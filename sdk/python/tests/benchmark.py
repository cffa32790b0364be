"""Times each call beside the same request made with httpx alone, in turn, on a tiny cluster: `make sdk-bench`."""

import asyncio
import inspect
import json
import random
import statistics
import time
from collections.abc import Callable
from typing import Any

import httpx

from homeport import AsyncClient, Client
from homeport.testing import LocalCluster

SECONDS = 2  # for each kind of call


def order(lines: int) -> dict[str, Any]:
    def line() -> dict[str, Any]:
        price = random.randrange(10_000) / 100
        return {"sku": f"sku-{random.randrange(10**6)}", "count": random.randrange(50), "price": price}

    return {"status": "open", "lines": [line() for _ in range(lines)]}


async def settled(result: Any) -> Any:
    return await result if inspect.isawaitable(result) else result


async def compare(name: str, ours: Callable[[], Any], bare: Callable[[], Any], right: Callable[[Any], bool]) -> None:
    client_times, bare_times = [], []
    end = time.perf_counter() + SECONDS
    while (began := time.perf_counter()) < end:
        answer = await settled(ours())
        client_times.append(time.perf_counter() - began)
        assert right(answer)
        began = time.perf_counter()
        (await settled(bare())).raise_for_status().json()
        bare_times.append(time.perf_counter() - began)
    client, alone = statistics.median(client_times) * 1e6, statistics.median(bare_times) * 1e6
    print(f"{name}: {client:.0f} us, bare {alone:.0f}, {client / alone:.2f}x")


async def measure(name: str, db: Client | AsyncClient, http: httpx.Client | httpx.AsyncClient, lines: int) -> None:
    document = order(lines)
    await compare(
        f"{name} put {lines}",
        lambda: db.put("acme", "k", document),
        lambda: http.put("records/bare", json=document),
        lambda saved: saved.seq > 0,
    )
    await compare(
        f"{name} get {lines}",
        lambda: db.get("acme", "k"),
        lambda: http.get("records/k"),
        lambda record: bool(record.value == document),
    )


async def measure_page(name: str, db: Client | AsyncClient, http: httpx.Client | httpx.AsyncClient) -> None:
    await settled(db.commit("acme", [{"put": f"p{i}", "value": order(5)} for i in range(100)]))
    await compare(
        f"{name} page",
        lambda: db.page("acme", prefix="p"),
        lambda: http.get("records?prefix=p"),
        lambda page: len(page.items) == 100,
    )


async def main() -> None:
    with LocalCluster() as cluster:
        cluster.client().create_tenant("acme", "east")
        file = json.loads(cluster.file.read_text())
        settings: dict[str, Any] = {
            "base_url": file["regions"]["east"][0]["http"] + "/v1/tenants/acme",
            "headers": {"authorization": "Bearer " + file["token"]},
            "trust_env": False,
        }
        clients: list[tuple[str, Client | AsyncClient, httpx.Client | httpx.AsyncClient]] = [
            ("python", cluster.client(), httpx.Client(**settings)),
            ("asyncio", AsyncClient.from_cluster_file(cluster.file), httpx.AsyncClient(**settings)),
        ]
        for name, db, http in clients:
            await measure(name, db, http, 5)
            await measure(name, db, http, 2000)
            await measure_page(name, db, http)


if __name__ == "__main__":
    asyncio.run(main())
