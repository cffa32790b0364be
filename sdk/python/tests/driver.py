"""Lets the scenarios of test/clients use this client. Its doc.go has the protocol."""

import asyncio
import inspect
import json
import sys
from collections.abc import AsyncIterator
from typing import Any

from homeport import AsyncClient, Client, HomeportError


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
            case "replay":
                items = [item async for item in each(db.stranded(tenant, state="open", complete=True, timeout=timeout))]
                return [(await settled(db.replay(item["id"], timeout=timeout)))["ops"][0]["key"] for item in items]
            case "follow":
                return await self.follow(tenant, key)
            case "expire":
                return await self.expire(tenant)
            case "export":
                return db.export_session()
            case "import":
                self.db = db.session(order["value"])
        return None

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
