"""Each method, on a sound cluster. The faults are in the scenarios that all clients share: test/clients."""

import asyncio
import base64
import inspect
import json
import pickle
import zlib
from collections.abc import AsyncIterator, Iterator
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from typing import Any, get_args, get_type_hints

import pytest

import homeport
from homeport import AsyncClient, Client, api
from homeport.testing import LocalCluster


def test_a_record_is_saved_changed_and_deleted(db: Client, tenant: str) -> None:
    saved = db.put(tenant, "order-1", {"crates": 12, "note": "café 🦪"})
    read = db.get(tenant, "order-1")
    assert (read.value, read.etag, read.token) == ({"crates": 12, "note": "café 🦪"}, saved.etag, saved.token)
    assert db.add(tenant, "order-1", "/crates", 1, max=13).results == [{"value": 13}]
    db.merge(tenant, "order-1", {"note": None}, if_={"/crates": 13}, durability="both")
    assert db.get(tenant, "order-1").value == {"crates": 13}
    db.put(tenant, "nothing", None)
    db.delete(tenant, "order-1")
    with pytest.raises(homeport.NotFoundError):
        db.get(tenant, "order-1")
    assert [r and r.key for r in db.get_many(tenant, ["order-1", "nothing"])] == [None, "nothing"]
    assert db.tenant(tenant)["records"] == 1
    assert tenant in [t["tenant"] for t in db.tenants(owner="east")]


def test_a_commit_is_made_once_and_says_what_failed(db: Client, tenant: str) -> None:
    db.put(tenant, "stock", {"n": 3})
    order: list[api.Op] = [
        {"add": "stock", "path": "/n", "by": -2, "min": 0},
        {"put": "order", "value": {"status": "open"}, "if_none_match": "*"},
    ]
    first = db.commit(tenant, order, idempotency_key="panier n° 1")
    assert first.results == [{"value": 1}, {}]
    assert db.commit(tenant, order, idempotency_key="panier n° 1") == first
    with pytest.raises(homeport.PreconditionFailedError) as refused:
        db.commit(tenant, [*order, {"check": "order", "if": {"/status": "open"}}])
    error = pickle.loads(pickle.dumps(refused.value))
    assert [(op["key"], op["reason"]) for op in error.failed] == [("stock", "min"), ("order", "etag")]
    assert not error.outcome_unknown
    assert len(error.request_id) == 16


@pytest.mark.parametrize(
    ("options", "error"),
    [
        ({"if_match": '"other"'}, homeport.PreconditionFailedError),
        ({"if_absent": True}, homeport.PreconditionFailedError),
        ({"if_": {"/n": 2}}, homeport.PreconditionFailedError),
        ({"epoch": 0}, homeport.StaleEpochError),
        ({"if_match": None}, homeport.InvalidError),
        ({"if_match": ""}, homeport.InvalidError),
        ({"if_": {}}, homeport.InvalidError),
        ({"epoch": None}, homeport.InvalidError),
        ({"durability": "safest"}, homeport.InvalidError),
        ({"idempotency_key": ""}, homeport.InvalidError),
        ({"idempotency_key": "a\r\nIf-Match: *"}, homeport.InvalidError),
        ({"timeout": 0}, homeport.InvalidError),
        ({"ifmatch": "x"}, TypeError),
    ],
)
def test_no_guard_is_dropped(db: Client, tenant: str, options: dict[str, Any], error: type[Exception]) -> None:
    db.put(tenant, "k", {"n": 1})
    with pytest.raises(error):
        db.put(tenant, "k", {"n": 2}, **options)
    with pytest.raises(error):
        db.merge(tenant, "k", {"n": 2}, **options)
    assert db.get(tenant, "k").value == {"n": 1}


@pytest.mark.parametrize("key", ["a/b", "/", "../x", "a b+c&d=e", "50%2F?x#y", "é🦪", " ", "a\\b;c", "true"])
def test_a_key_stays_text(db: Client, tenant: str, key: str) -> None:
    db.put(tenant, key, 1)
    db.commit(tenant, [{"put": key + "!", "value": 2}, {"put": "z", "value": 3}])
    assert [db.get(tenant, k).value for k in (key, key + "!")] == [1, 2]
    assert [record.key for record in db.records(tenant, prefix=key)] == [key, key + "!"]
    assert [record.key for record in db.records(tenant, start=key, end=key + "!")] == [key]


@pytest.mark.parametrize("key", ["", ".", "..", "a\n", "\ud800", "k" * 257, "k" * 20_000])
def test_a_bad_key_is_refused(db: Client, tenant: str, key: str) -> None:
    with pytest.raises(homeport.InvalidError):
        db.get(tenant, key)
    with pytest.raises(homeport.InvalidError):
        db.put(tenant, key, 1)


@pytest.mark.parametrize("value", [float("nan"), Decimal("Infinity"), {1, 2}, b"bytes", {1: "a", "1": "b"}, {None: 1}])
def test_what_is_not_json_is_refused(db: Client, tenant: str, value: object) -> None:
    with pytest.raises(homeport.InvalidError):
        db.put(tenant, "k", {"v": value})


@pytest.mark.parametrize("size", [2 << 20, 7 << 20])
def test_a_large_document_is_refused(db: Client, tenant: str, size: int) -> None:
    with pytest.raises(homeport.TooLargeError) as refused:
        db.put(tenant, "k", "x" * size)
    assert not refused.value.outcome_unknown


def test_no_number_is_changed(cluster: LocalCluster, db: Client, tenant: str) -> None:
    numbers = [2**63 - 2, 10**30, 19.99, Decimal("0.10000000000000000001"), Decimal("1E+400")]
    db.put(tenant, "k", numbers)
    saved = db.put(tenant, "k", db.get(tenant, "k").value)
    read = db.get(tenant, "k").value
    assert [(type(n), n) for n in read] == [(type(n), n) for n in numbers]
    assert cluster.client(decimals=True).get(tenant, "k", after=saved.token).value[2] == Decimal("19.99")
    assert db.add(tenant, "k", "/0", 1).results == [{"value": 2**63 - 1}]


def test_a_list_follows_its_pages_and_shows_writes_made_meanwhile(cluster: LocalCluster, tenant: str) -> None:
    db = cluster.client(region="west")
    keys = [f"k{i:04}" for i in range(2100)]
    for start in range(0, len(keys), 700):
        db.commit(tenant, [{"put": key, "value": 0} for key in keys[start : start + 700]])
    seen = []
    for record in db.records(tenant, prefix="k"):
        seen.append(record.key)
        if record.key == "k0500":
            db.put(tenant, "k9999", 0)
    assert seen == [*keys, "k9999"]
    page = db.page(tenant, start="k0010", end="k0013", reverse=True, limit=2)
    rest = db.page(tenant, start="k0010", end="k0013", reverse=True, cursor=page.next)
    assert [record.key for record in page.items + rest.items] == ["k0012", "k0011", "k0010"]


def test_a_snapshot_shows_no_write_made_meanwhile(db: Client, tenant: str) -> None:
    for letter in "ab":
        db.commit(tenant, [{"put": f"{letter}{i}", "value": 0} for i in range(600)])
    records = db.records(tenant, snapshot=True)
    page = db.page(tenant, snapshot=True, limit=1000)
    next(records)
    db.put(tenant, "z", 0)
    assert len(list(records)) == 1199
    assert len(db.page(tenant, snapshot=True, limit=1000, cursor=page.next).items) == 200


def test_the_latest_write_is_read_without_a_token(cluster: LocalCluster, db: Client, tenant: str) -> None:
    west = cluster.client(region="west")
    for n in range(1, 21, 4):
        db.commit(tenant, [{"put": "k", "value": {}}, {"next": "no", "into": "k", "path": "/no"}])
        assert west.get(tenant, "k", latest=True).value == {"no": n}
        db.put(tenant, "k", db.next(tenant, "no"))
        assert [r and r.value for r in west.get_many(tenant, ["k"], latest=True)] == [n + 1]
        db.put(tenant, "k", db.next(tenant, "no"))
        assert [r.value for r in west.records(tenant, latest=True)] == [n + 2]
        assert db.next(tenant, "no") == n + 3


def test_a_session_keeps_its_last_change_of_an_index(db: Client, tenant: str) -> None:
    def rows(session: Client) -> Any:
        return json.loads(base64.urlsafe_b64decode(session.export_session() + "=="))

    session = db.session()
    session.put_index(tenant, "x", {"fields": ["/a"]})
    [defined] = rows(session)
    session.delete_index(tenant, "x")
    [deleted] = rows(session)
    assert deleted != defined
    assert session.indexes(tenant) == []


def test_an_index_is_defined_queried_and_deleted(db: Client) -> None:
    db.create_tenant("indexed", "east", indexes={"by-status": {"prefix": "o", "fields": ["/status", "/total"]}})
    status = 'a&b "c"'
    db.commit("indexed", [{"put": f"o{n}", "value": {"status": status, "total": 2**60 - n}} for n in range(4)])
    db.wait_for_index("indexed", "by-status")
    found = db.query("indexed", "by-status", eq=[status], start=2**60 - 2, end=2**60)
    assert [record.key for record in found] == ["o2", "o1"]
    page = db.query_page("indexed", "by-status", reverse=True, limit=3)
    rest = db.query_page("indexed", "by-status", reverse=True, cursor=page.next)
    assert [record.key for record in page.items + rest.items] == ["o0", "o1", "o2", "o3"]

    db.put_index("indexed", "one-each", {"fields": ["/status"], "unique": True})
    with pytest.raises(homeport.ConflictError, match="has failed"):
        db.wait_for_index("indexed", "one-each")
    db.delete_index("indexed", "one-each")
    assert [index["name"] for index in db.indexes("indexed")] == ["by-status"]
    with pytest.raises(homeport.NotFoundError):
        db.wait_for_index("indexed", "one-each", timeout=1)


def test_the_feed_goes_on_from_a_cursor(db: Client, tenant: str) -> None:
    *_, last = db.changes(tenant=tenant, follow=False)
    saved = db.put(tenant, "k", 1)
    change = next(item for page in db.changes(last["next"], tenant=tenant) for item in page["items"])
    assert (change["token"], change["ops"]) == (saved.token, [{"put": "k", "value": 1}])
    assert list(db.stranded(tenant, complete=True)) == []
    with pytest.raises(homeport.InvalidError):
        next(db.changes("no cursor"))


def test_the_feed_can_start_now(db: Client, tenant: str) -> None:
    db.put(tenant, "earlier", 1, durability="both")
    pages = db.changes(tenant=tenant, from_now=True, gap="fail")
    assert next(pages)["items"] == []
    saved = db.put(tenant, "later", 1)
    change = next(item for page in pages for item in page["items"])
    assert (change["token"], change["by"]) == (saved.token, "bootstrap")


def test_a_session_carries_only_its_own_writes(cluster: LocalCluster, db: Client, tenant: str) -> None:
    west = cluster.client(region="west")
    cookie = None
    for n in range(20):
        with db.session(cookie) as session:
            session.put(tenant, "k", n)
            cookie = session.export_session()
        assert west.session(cookie).get(tenant, "k").value == n
    assert len(cookie or "") < 200
    assert db.session().export_session() != db.export_session()


def test_a_long_session_of_0_4_0_is_taken_up(db: Client) -> None:
    rows = [[f"shop-{i}", 1, i + 1, "fe9be54e14e24a1d", "Af6b5U4T4kodAwKpOKtrPtYW7ITS5a4"] for i in range(100)]
    exported = db.session(base64.urlsafe_b64encode(json.dumps(rows).encode()).decode().rstrip("=")).export_session()
    assert json.loads(zlib.decompress(base64.urlsafe_b64decode(exported + "=="))) == rows


@pytest.mark.parametrize("cookie", ["é", "!!", "e30", "W1sxXV0", "W1", "eJyLjgUA"])
def test_a_damaged_session_is_refused(db: Client, cookie: str) -> None:
    with pytest.raises(homeport.InvalidError, match="damaged"):
        db.session(cookie)


def test_threads_share_a_client(db: Client, tenant: str) -> None:
    db.put(tenant, "k", {"n": 0})
    with ThreadPoolExecutor(8) as threads:
        sums = threads.map(lambda _: db.add(tenant, "k", "/n", 1).results[0]["value"], range(100))
    assert sorted(sums) == list(range(1, 101))
    assert db.get(tenant, "k").value == {"n": 100}


def test_tasks_share_a_client(cluster: LocalCluster, tenant: str) -> None:
    async def main() -> list[object]:
        async with AsyncClient.from_cluster_file(cluster.file, region="west") as db:
            await asyncio.gather(*(db.put(tenant, f"k{n:03}", n) for n in range(150)))
            return [record.value async for record in db.records(tenant)]

    assert asyncio.run(main()) == list(range(150))


def test_both_clients_have_every_method() -> None:
    assert {name for name in set(dir(Client)) ^ set(dir(AsyncClient)) if name[0] != "_"} == {"close", "aclose"}


def test_every_code_has_a_class() -> None:
    codes = {kind.code for kind in homeport.HomeportError.__subclasses__() if kind.__name__ in homeport.__all__}
    assert codes >= set(get_args(get_type_hints(api.Problem)["code"]))


def test_help_and_a_wrong_guess_name_the_options(db: Client) -> None:
    put = inspect.signature(db.put)
    assert {"tenant", "if_absent", "durability", "timeout"} <= set(put.parameters)
    assert put.return_annotation is homeport.Saved
    assert inspect.signature(Client.records).return_annotation == Iterator[homeport.Record]
    assert inspect.signature(AsyncClient.records).return_annotation == AsyncIterator[homeport.Record]
    with pytest.raises(TypeError, match="if_absent"):
        db.put("acme", "k", 1, if_none_match="*")  # type: ignore[call-arg]
