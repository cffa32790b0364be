"""Lets the scenarios of test/clients use this client. Its doc.go has the protocol."""

import asyncio
import contextlib
import inspect
import json
import random
import sys
from collections.abc import AsyncIterator, Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from homeport import AsyncClient, Client, ClosedError, HomeportError, UnavailableError


async def settled(result: Any) -> Any:
    return await result if inspect.isawaitable(result) else result


async def each(items: Any) -> AsyncIterator[Any]:
    if isinstance(items, AsyncIterator):
        async for item in items:
            yield item
    else:
        for item in items:
            yield item


class Driver:
    def __init__(self, db: Client | AsyncClient) -> None:
        self.db = db
        self.feed: AsyncIterator[Any] | None = None
        self.copy: dict[str, Any] = {}
        self.listed = each(())
        self.threads = ThreadPoolExecutor(400)
        self.lingering: list[asyncio.Future[Any]] = []

    def begin(self, call: Callable[[], Any]) -> asyncio.Future[Any]:
        """Make a call beside others: in a task, or for the blocking client in a thread."""
        if isinstance(self.db, AsyncClient):
            return asyncio.create_task(call())
        return asyncio.get_running_loop().run_in_executor(self.threads, call)

    async def obey(self, order: dict[str, Any]) -> Any:
        db, tenant, key = self.db, order["tenant"], order["key"]
        timeout = order["timeout_ms"] / 1000
        match order["do"]:
            case "create":
                await settled(db.create_tenant(tenant, order["value"], timeout=timeout))
            case "put" | "add":
                options: dict[str, Any] = {name: order[name] or None for name in ("idempotency_key", "durability")}
                if order["do"] == "put":
                    await settled(db.put(tenant, key, order["value"], timeout=timeout, **options))
                    return None
                return (await settled(db.add(tenant, key, "/n", 1, timeout=timeout, **options))).results[0]["value"]
            case "get":
                return (await settled(db.get(tenant, key, latest=order["latest"], timeout=timeout))).value
            case "records":
                return {record.key: record.value async for record in each(db.records(tenant, timeout=timeout))}
            case "begin":
                self.listed = each(db.records(tenant))
                await anext(self.listed)
            case "finish":
                async for _ in self.listed:
                    pass
            case "replay":
                items = [item async for item in each(db.stranded(tenant, state="open", complete=True, timeout=timeout))]
                return [(await settled(db.replay(item["id"], timeout=timeout)))["ops"][0]["key"] for item in items]
            case "delete_index":
                await settled(db.delete_index(tenant, key, timeout=timeout))
            case "follow":
                return await self.follow(tenant, key)
            case "expire":
                return await self.expire(tenant)
            case "copy":
                await self.save_again(tenant, key)
            case "crowd":
                adds = (
                    self.begin(lambda: db.add(tenant, key, "/n", 1, timeout=timeout)) for _ in range(order["value"])
                )
                await asyncio.gather(*adds)
            case "hurry":
                while await self.get_within(0.5, tenant, key) is None:
                    pass
            case "cancel":
                await asyncio.gather(*(self.cancel_at_random(tenant, caller) for caller in range(order["value"])))
            case "linger":
                options = {"durability": "both", "idempotency_key": order["idempotency_key"]}
                for _ in range(order["value"]):
                    self.lingering.append(self.begin(lambda: db.put(tenant, key, 1, **options)))
                    self.lingering.append(self.begin(self.follow_until_closed))
                await asyncio.sleep(1)
            case "close":
                close: Callable[[], Any] = db.aclose if isinstance(db, AsyncClient) else db.close
                await settled(close())
                ends = await asyncio.gather(*self.lingering, return_exceptions=True)
                assert all(isinstance(end, ClosedError) for end in ends), ends
                await self.lingering[0]
            case "drain":
                async for _ in each(db.changes(tenant=tenant, follow=False, timeout=timeout)):
                    pass
            case "export":
                return db.export_session()
            case "import":
                self.db = db.session(order["value"])
        return None

    async def save_again(self, tenant: str, key: str) -> None:
        values = {
            "get": (await settled(self.db.get(tenant, key, latest=True))).value,
            "list": {record.key: record.value async for record in each(self.db.records(tenant))}[key],
            "feed": (await self.follow(tenant, key))[key],
        }
        for way, value in values.items():
            await settled(self.db.put(tenant, "by-" + way, value))

    async def get_within(self, seconds: float, tenant: str, key: str) -> Any:
        """Return the record, or None if the call is given up first."""
        db = self.db
        with contextlib.suppress(TimeoutError, UnavailableError):
            if isinstance(db, AsyncClient):
                return await asyncio.wait_for(db.get(tenant, key), seconds)
            return await self.begin(lambda: db.get(tenant, key, timeout=seconds))
        return None

    async def cancel_at_random(self, tenant: str, caller: int) -> None:
        for _ in range(200):
            record = await self.get_within(random.uniform(0.0001, 0.01), tenant, str(caller))
            assert record is None or record.value == caller

    def follow_until_closed(self) -> Any:
        pages = self.db.changes(tenant="quiet")

        async def exhaust() -> None:
            async for _ in each(pages):
                pass

        return exhaust() if isinstance(pages, AsyncIterator) else list(pages)

    async def expire(self, tenant: str) -> list[str]:
        feed = each(self.db.changes(tenant=tenant))
        while not (await anext(feed))["caught_up"]:
            pass
        await settled(self.db.put_index(tenant, "carts", {"fields": ["/until"], "expire": True}))
        while True:
            for change in (await anext(feed))["items"]:
                if change.get("expired"):
                    return [op["delete"] for op in change["ops"]]

    async def follow(self, tenant: str, key: str) -> dict[str, Any]:
        self.feed = self.feed or each(self.db.changes(tenant=tenant))
        while key not in self.copy:
            for change in (await anext(self.feed))["items"]:
                if change["kind"] == "reset":
                    self.copy.clear()
                self.copy |= {op["put"]: op["value"] for op in change.get("ops", ())}
        return self.copy


async def main(kind: str, file: str) -> None:
    driver = Driver((AsyncClient if kind == "async" else Client).from_cluster_file(file))
    while line := await asyncio.to_thread(sys.stdin.readline):
        try:
            outcome = {"value": await driver.obey(json.loads(line))}
        except HomeportError as error:
            outcome = {"code": error.code, "detail": error.detail, "outcome_unknown": error.outcome_unknown}
        print(json.dumps(outcome), flush=True)


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
