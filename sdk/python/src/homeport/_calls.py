"""The plan of each method that Client and AsyncClient have."""

import secrets
import time
from collections.abc import Iterable, Mapping, Sequence
from typing import Any, Literal, NamedTuple, Unpack, cast

from . import _json, api
from ._options import (
    AddOptions,
    CallOptions,
    GetOptions,
    KeyedOptions,
    QueryOptions,
    RangeOptions,
    ReadOptions,
    RecordOptions,
    Region,
    ReplayOptions,
    ViewOptions,
    WriteOptions,
    check,
)
from ._plan import Emit, Pause, Plan, Stream
from ._request import bounded, header, query, segment
from ._results import Page, Record, Saved
from ._routing import PASSING, Answer, Cluster, Request
from ._tokens import Tokens, Write, read_after, with_token
from .errors import ConflictError, HomeportError, InvalidError, NotFoundError, UnavailableError, UnconfirmedError

_PAGE_ITEMS = 1000
_FEED_WAIT = 5  # seconds
_POLL_PAUSE = 0.25
_OLDEST_READ = 3.0  # so for this long a new index may be missing from one

Options = Mapping[str, Any]


class _Listing(NamedTuple):
    """Which of a tenant's records a list is of."""

    tenant: str
    path: str
    bounds: Mapping[str, str | None]


class Calls:
    """One session of a client."""

    def __init__(self, cluster: Cluster, tokens: Tokens, timeout: float, decimals: bool) -> None:
        self.cluster = cluster
        self.tokens = tokens
        self.timeout = timeout
        self.decimals = decimals

    # Tenants.

    def create_tenant(
        self,
        name: str,
        home: Region,
        *,
        indexes: Mapping[str, api.IndexDefinition] | None = None,
        **options: Unpack[KeyedOptions],
    ) -> Plan[api.Tenant]:
        """Create a tenant, and return once it can be written. It is safe to repeat."""
        check(options, KeyedOptions)
        body = {"home": home, "indexes": dict(indexes)} if indexes else {"home": home}
        answer = yield from self._write("PUT", _tenant_path(name), body, options)
        tenant: api.Tenant = self._body(answer)
        if token := answer.reply.headers.get("homeport-token"):
            self.tokens.remember(name, Write(tenant["epoch"], 0, "", token))
        return tenant

    def tenant(self, name: str, **options: Unpack[ReadOptions]) -> Plan[api.Tenant]:
        """Return a tenant's owner, epoch and size."""
        check(options, ReadOptions)
        answer = yield from self._read(name, self._request("GET", _tenant_path(name), options), options)
        return cast(api.Tenant, self._body(answer))

    def tenants(self, owner: Region | None = None, **options: Unpack[ViewOptions]) -> Stream[api.Tenant]:
        """Yield the tenants that a region owns, or all of them."""
        check(options, ViewOptions)
        cursor: str | None = ""
        while cursor is not None:
            page = yield from self._view("/v1/tenants", {"owner": owner, "cursor": cursor}, options)
            yield Emit(page["items"])
            cursor = page["next"]

    # Writes.

    def put(self, tenant: str, key: str, value: Any, **options: Unpack[RecordOptions]) -> Plan[Saved]:
        """Save a JSON document."""
        check(options, RecordOptions)
        if "if_" in options:
            return self._commit_one(tenant, {"put": key, "value": value}, options)
        return self._save(tenant, "PUT", _record_path(tenant, key), value, options)

    def merge(self, tenant: str, key: str, patch: Any, **options: Unpack[RecordOptions]) -> Plan[Saved]:
        """Apply a JSON Merge Patch to a record that exists."""
        check(options, RecordOptions)
        return self._commit_one(tenant, {"merge": key, "value": patch}, options)

    def add(self, tenant: str, key: str, path: str, by: int, **options: Unpack[AddOptions]) -> Plan[Saved]:
        """Add to the integer at a JSON Pointer. The sum is `results[0]["value"]`."""
        check(options, AddOptions)
        bounds = {name: value for name, value in options.items() if name in ("min", "max")}
        return self._commit_one(tenant, {"add": key, "path": path, "by": by, **bounds}, options)

    def delete(self, tenant: str, key: str, **options: Unpack[RecordOptions]) -> Plan[Saved]:
        """Remove a record, whether or not it exists."""
        check(options, RecordOptions)
        return self._commit_one(tenant, {"delete": key}, options)

    def next(self, tenant: str, sequence: str, **options: Unpack[WriteOptions]) -> Plan[int]:
        """Take the next number of a sequence. To number a record as it is written, put a `next` in its commit."""
        check(options, WriteOptions)
        saved = yield from self._commit_one(tenant, {"next": sequence}, options)
        return saved.results[0]["value"]

    def commit(
        self,
        tenant: str,
        ops: Iterable[api.Op],
        *,
        resolves: Sequence[str] | None = None,
        **options: Unpack[WriteOptions],
    ) -> Plan[Saved]:
        """Apply all the operations or none. `resolves` names items of the ledger that this commit closes."""
        check(options, WriteOptions)
        body: dict[str, Any] = {"ops": list(ops)}
        if resolves is not None:
            body["resolves"] = resolves
        return self._save(tenant, "POST", _tenant_path(tenant) + "/commits", body, options)

    # Reads.

    def get(self, tenant: str, key: str, **options: Unpack[GetOptions]) -> Plan[Record]:
        """Return a record, or raise NotFoundError."""
        check(options, GetOptions)
        request = self._request("GET", _record_path(tenant, key) + query({"latest": options.get("latest")}), options)
        answer = yield from self._read(tenant, request, options)
        headers = answer.reply.headers
        return Record(key, self._body(answer), headers["etag"], headers["homeport-token"], answer.unconfirmed)

    def get_many(self, tenant: str, keys: Iterable[str], **options: Unpack[GetOptions]) -> Plan[list[Record | None]]:
        """Return up to 1,000 records in the order asked, all as of one write. One that does not exist is None."""
        check(options, GetOptions)
        if isinstance(keys, str):
            raise InvalidError("keys is one string; give a list of them")
        path = _tenant_path(tenant) + "/reads" + query({"latest": options.get("latest")})
        answer = yield from self._read(tenant, self._request("POST", path, options, {"keys": list(keys)}), options)
        read: api.GetManyResponse = self._body(answer)
        return [None if item.get("absent") else _record(item, read["token"], answer) for item in read["items"]]

    def page(
        self, tenant: str, *, limit: int = 100, cursor: str | None = None, **options: Unpack[RangeOptions]
    ) -> Plan[Page]:
        """Return one page of records in key order. Pass the same options with each cursor."""
        check(options, RangeOptions)
        return self._one_page(_key_range(tenant, options), limit, cursor, options)

    def records(self, tenant: str, **options: Unpack[RangeOptions]) -> Stream[Record]:
        """Yield records in key order. Each page shows no less than the one before; with `snapshot`, just the same."""
        check(options, RangeOptions)
        return self._all_pages(_key_range(tenant, options), options)

    # Indexes.

    def put_index(
        self, tenant: str, name: str, definition: api.IndexDefinition, **options: Unpack[KeyedOptions]
    ) -> Plan[api.Index]:
        """Define an index, and return while it may still be building. It is safe to repeat."""
        check(options, KeyedOptions)
        answer = yield from self._write("PUT", _index_path(tenant, name), definition, options)
        self.tokens.remember_change(tenant, answer)
        return cast(api.Index, self._body(answer))

    def delete_index(self, tenant: str, name: str, **options: Unpack[KeyedOptions]) -> Plan[None]:
        """Remove an index, whether or not it exists."""
        check(options, KeyedOptions)
        self.tokens.remember_change(tenant, (yield from self._write("DELETE", _index_path(tenant, name), {}, options)))

    def indexes(self, tenant: str, **options: Unpack[ReadOptions]) -> Plan[list[api.Index]]:
        """Return a tenant's indexes, with the state of each."""
        return (yield from self.tenant(tenant, **options)).get("indexes", [])

    def wait_for_index(self, tenant: str, name: str, **options: Unpack[CallOptions]) -> Plan[api.Index]:
        """Return once an index is ready. Raise ConflictError if it has failed, or is still building at the deadline."""
        check(options, CallOptions)
        began = time.monotonic()
        deadline = began + self._timeout(options)
        while True:
            found = yield from self.indexes(tenant, timeout=max(deadline - time.monotonic(), _POLL_PAUSE))
            index = next((index for index in found if index["name"] == name), None)
            now = time.monotonic()
            if index is None:
                if now > min(deadline, began + _OLDEST_READ):
                    raise NotFoundError(f"there is no index {name!r}")
            elif index["state"] == "ready":
                return index
            elif index["state"] == "failed":
                raise ConflictError(f"the index {name!r} has failed: {index.get('detail')}; see {index.get('keys')}")
            elif now > deadline:
                raise ConflictError(f"the index {name!r} is still building")
            yield Pause(min(0.01 + (now - began) / 5, _POLL_PAUSE))

    def query(self, tenant: str, index: str, **options: Unpack[QueryOptions]) -> Stream[Record]:
        """Yield records in the order of an index. Without `snapshot`, one that changes may come twice or never."""
        check(options, QueryOptions)
        return self._all_pages(_index_range(tenant, index, options), options)

    def query_page(
        self, tenant: str, index: str, *, limit: int = 100, cursor: str | None = None, **options: Unpack[QueryOptions]
    ) -> Plan[Page]:
        """Return one page of a query. Pass the same options with each cursor."""
        check(options, QueryOptions)
        return self._one_page(_index_range(tenant, index, options), limit, cursor, options)

    # The ledger.

    def stranded(
        self,
        tenant: str | None = None,
        *,
        state: Literal["open", "replayed", "discarded", "superseded"] | None = None,
        kind: Literal["write", "creation", "any"] | None = None,
        complete: bool = False,
        **options: Unpack[ViewOptions],
    ) -> Stream[api.StrandedWrite]:
        """Yield the ledger's items.

        More may be on their way until the deposed region has rejoined, so an empty ledger proves nothing. With
        `complete` this waits for that, and raises UnavailableError at the deadline.
        """
        check(options, ViewOptions)
        cursor: str | None = ""
        while cursor is not None:
            parameters = {"tenant": tenant, "state": state, "kind": kind, "cursor": cursor}
            deadline = time.monotonic() + self._timeout(options)
            page = yield from self._view("/v1/stranded", parameters, options)
            while complete and not page["complete"]:
                left = deadline - time.monotonic() - _POLL_PAUSE
                if left < _POLL_PAUSE:
                    raise UnavailableError("the ledger is not complete until the deposed region has rejoined")
                yield Pause(_POLL_PAUSE)
                page = yield from self._view("/v1/stranded", parameters, {**options, "timeout": left})
            yield Emit(page["items"])
            cursor = page["next"]

    def replay(self, id: str, **options: Unpack[ReplayOptions]) -> Plan[api.StrandedWrite]:
        """Make a stranded write again, once. One with a conflict raises PreconditionFailedError, unless forced."""
        check(options, ReplayOptions)
        body = {name: value for name, value in options.items() if name != "timeout"}
        answer = yield from self._write("POST", f"/v1/stranded/{segment('an id', id)}/replay", body, options)
        item: api.StrandedWrite = self._body(answer)
        if "made" in item:
            self._remember(item["tenant"], item["made"])
        return item

    def discard(self, id: str, **options: Unpack[CallOptions]) -> Plan[api.StrandedWrite]:
        """Close a stranded write without making it."""
        check(options, CallOptions)
        answer = yield from self._write("POST", f"/v1/stranded/{segment('an id', id)}/discard", {}, options)
        return cast(api.StrandedWrite, self._body(answer))

    # The feed.

    def changes(
        self,
        cursor: str | None = None,
        *,
        tenant: str | None = None,
        partition: tuple[int, int] | None = None,
        follow: bool = True,
        from_now: bool = False,
        gap: Literal["reset", "fail"] | None = None,
        **options: Unpack[CallOptions],
    ) -> Stream[api.ChangesResponse]:
        """Yield the pages of the change feed. Apply a page's items in order, and store its `next` with their effects.

        It outlasts any outage. While no region that holds its lease answers, pages say `unconfirmed`. With
        `follow=False` it ends at the first page that is `caught_up`, and raises an error once `timeout` has passed
        without an item.

        With `from_now` and no cursor, the first page is empty, and only writes made after it follow. With `gap="fail"`
        it raises TrimmedError in place of a reset for writes that the logs no longer have.
        """
        check(options, CallOptions)
        part = partition and f"{partition[0]}/{partition[1]}"
        wait = _FEED_WAIT if follow else 0
        fixed = {"tenant": tenant, "partition": part, "gap": gap, "wait": wait or None, "limit": _PAGE_ITEMS}
        fruitless = 0.0  # the seconds spent on pages since the last item
        while True:
            began = time.monotonic()
            place = {"from": "now"} if from_now and not cursor else {"cursor": cursor}
            request = self._request("GET", "/v1/changes" + query({**fixed, **place}), options)
            request.wait = wait
            request.polls = follow
            request.timeout += wait
            try:
                answer = yield from self.cluster.call(request)
            except HomeportError as error:
                if not follow or error.code not in PASSING:
                    raise
                yield Pause(_POLL_PAUSE)
                continue
            page: api.ChangesResponse = self._body(_accepted(answer, {"accept_unconfirmed": follow}))
            fruitless = 0.0 if page["items"] else fruitless + time.monotonic() - began
            yield Emit([page])
            if page["caught_up"] and not follow:
                return
            if not page["items"] and not page["caught_up"] and page["next"] == cursor:
                yield Pause(_POLL_PAUSE)
                fruitless += _POLL_PAUSE
            if not follow and fruitless >= self._timeout(options):
                raise UnavailableError("the feed has neither given an item nor caught up in time, as in a cut")
            cursor = page["next"]

    # What they share.

    def _timeout(self, options: Options) -> float:
        timeout: float | None = options.get("timeout")
        return self.timeout if timeout is None else positive(timeout)

    def _request(self, method: str, path: str, options: Options, body: Any = None) -> Request:
        request = Request(method, path, self._timeout(options))
        request.far = bool(options.get("latest") or options.get("durability"))
        if method != "GET":
            request.body = bounded(_json.encode(body))
            request.headers["content-type"] = b"application/json"
        return request

    def _body(self, answer: Answer) -> Any:
        return _json.decode(answer.reply.body, self.decimals)

    def _write(self, method: str, path: str, body: Any, options: Options) -> Plan[Answer]:
        request = self._request(method, path, options, body)
        request.writes = True
        key = options.get("idempotency_key")
        request.headers["idempotency-key"] = header("idempotency_key", secrets.token_hex(16) if key is None else key)
        if options.get("durability") is not None:
            request.headers["homeport-durability"] = header("durability", options["durability"])
        if "epoch" in options:
            request.headers["homeport-epoch"] = header("epoch", str(options["epoch"]))
        if "if_match" in options:
            request.headers["if-match"] = header("if_match", options["if_match"])
        if options.get("if_absent"):
            request.headers["if-none-match"] = b"*"
        answer = yield from self.cluster.call(request)
        if answer.error:
            raise answer.error
        return answer

    def _commit_one(self, tenant: str, op: dict[str, Any], options: Options) -> Plan[Saved]:
        """Make a commit of one operation. A PUT costs the node less, but takes no `if`."""
        if "if_match" in options:
            op["if_match"] = options["if_match"]
        if options.get("if_absent"):
            op["if_none_match"] = "*"
        if "if_" in options:
            op["if"] = dict(options["if_"])
        others = {name: value for name, value in options.items() if not name.startswith("if_")}
        return self._save(tenant, "POST", _tenant_path(tenant) + "/commits", {"ops": [op]}, others)

    def _save(self, tenant: str, method: str, path: str, body: Any, options: Options) -> Plan[Saved]:
        answer = yield from self._write(method, path, body, options)
        made: api.CommitResponse = self._body(answer)
        self._remember(tenant, made)
        return Saved(
            made["token"], made.get("etag", ""), made["epoch"], made["seq"], made.get("results") or [api.OpResult()]
        )

    def _remember(self, tenant: str, made: api.CommitResponse) -> None:
        self.tokens.remember(tenant, Write(made["epoch"], made["seq"], made["span"], made["token"]))

    def _read(self, tenant: str, request: Request, options: Options) -> Plan[Answer]:
        if options.get("after") is None:
            answer = yield from read_after(self.cluster, self.tokens, tenant, request)
        else:
            answer = yield from self.cluster.call(with_token(request, options["after"], request.timeout))
        return _accepted(answer, options)

    def _view(self, path: str, parameters: Options, options: Options) -> Plan[Any]:
        """Return a page of a list that takes no token."""
        request = self._request("GET", path + query({**parameters, "limit": _PAGE_ITEMS}), options)
        return self._body(_accepted((yield from self.cluster.call(request)), options))

    def _list_request(self, listing: _Listing, limit: int, cursor: str | None, options: Options) -> Request:
        flags = {name: options.get(name) for name in ("reverse", "latest", "snapshot")}
        parameters = {**listing.bounds, **flags, "limit": limit, "cursor": cursor}
        return self._request("GET", listing.path + query(parameters), options)

    def _one_page(self, listing: _Listing, limit: int, cursor: str | None, options: Options) -> Plan[Page]:
        request = self._list_request(listing, limit, cursor, options)
        if cursor and options.get("snapshot"):  # It is as of the first page, whatever the session has written since.
            return self._page(_accepted((yield from self.cluster.call(request)), options))
        return self._page((yield from self._read(listing.tenant, request, options)))

    def _all_pages(self, listing: _Listing, options: Options) -> Stream[Record]:
        shown = self.tokens.of(listing.tenant)
        page = yield from self._one_page(listing, _PAGE_ITEMS, None, options)
        yield Emit(page.items)
        while page.next is not None:
            request = self._list_request(listing, _PAGE_ITEMS, page.next, options)
            written = self.tokens.of(listing.tenant)
            if options.get("snapshot"):
                answer = yield from self.cluster.call(request)
            else:
                floor = Write(page.epoch, page.seq, "", page.token)
                answer = yield from read_after(self.cluster, self.tokens, listing.tenant, request, floor, shown)
            shown = written
            page = self._page(_accepted(answer, options))
            yield Emit(page.items)

    def _page(self, answer: Answer) -> Page:
        page: api.ListResponse = self._body(answer)
        items = [_record(item, page["token"], answer) for item in page["items"]]
        return Page(items, page["next"], page["token"], page["epoch"], page["seq"], answer.unconfirmed)


def positive(timeout: float) -> float:
    if not timeout > 0:
        raise InvalidError(f"timeout must be above zero, not {timeout}")
    return timeout


def _tenant_path(name: str) -> str:
    return "/v1/tenants/" + segment("a tenant's name", name)


def _record_path(tenant: str, key: str) -> str:
    return f"{_tenant_path(tenant)}/records/{segment('a key', key)}"


def _key_range(tenant: str, options: Options) -> _Listing:
    bounds = {name: options.get(name) for name in ("prefix", "start", "end")}
    return _Listing(tenant, _tenant_path(tenant) + "/records", bounds)


def _index_path(tenant: str, name: str) -> str:
    return _tenant_path(tenant) + "/indexes/" + segment("an index's name", name)


def _index_range(tenant: str, index: str, options: Options) -> _Listing:
    given = [name for name in ("eq", "start", "end") if options.get(name) is not None]
    bounds = {name: _json.encode(options[name]).decode() for name in given}
    return _Listing(tenant, _index_path(tenant, index) + "/records", bounds)


def _record(item: api.Record, token: str, answer: Answer) -> Record:
    return Record(item["key"], item["value"], item["etag"], token, answer.unconfirmed)


def _accepted(answer: Answer, options: Options) -> Answer:
    """Return a read's answer, or raise its refusal. An unconfirmed `not_found` must not pass for a true one."""
    if answer.error:
        answer.error.unconfirmed = answer.unconfirmed
    undone = answer.error is not None and answer.error.code in ("stranded", "lost")
    if answer.unconfirmed and not undone and not options.get("accept_unconfirmed"):
        error = UnconfirmedError(f"{answer.answerer} may have been taken over, and no other region has answered")
        error.request_id = answer.reply.headers.get("homeport-request-id")
        error.unconfirmed = True
        raise error from answer.error
    if answer.error:
        raise answer.error
    return answer
