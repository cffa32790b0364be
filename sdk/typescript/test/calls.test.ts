// Each method, on a sound cluster. The faults are in the scenarios that all clients share: test/clients.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { copyFileSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import * as homeport from "homeport";
import { type api, Client, Decimal, InvalidError, PreconditionFailedError } from "homeport";
import { startCluster } from "homeport/testing";

const cluster = await startCluster({ flags: ["--tls"], after });
const db = cluster.client();
const real = JSON.parse(readFileSync(cluster.file, "utf8"));

async function newTenant(): Promise<string> {
  return (await db.createTenant(randomUUID(), { home: "east" })).tenant;
}

async function all<T>(items: AsyncIterable<T>): Promise<T[]> {
  const list = [];
  for await (const item of items) list.push(item);
  return list;
}

async function keysOf(records: AsyncIterable<homeport.StoredRecord>): Promise<string[]> {
  return (await all(records)).map((record) => record.key);
}

test("a record is saved, changed and deleted", async () => {
  const tenant = await newTenant();
  const { etag, token } = await db.put(tenant, "order-1", { crates: 12, note: "café 🦪" });
  const value = { crates: 12, note: "café 🦪" };
  assert.deepEqual(await db.get(tenant, "order-1"), { key: "order-1", value, etag, token, unconfirmed: false });
  assert.deepEqual((await db.add(tenant, "order-1", "/crates", 1, { max: 13 })).results, [{ value: 13 }]);
  await db.merge(tenant, "order-1", { note: null }, { if: { "/crates": 13 }, durability: "both" });
  assert.equal((await db.get<{ crates: number }>(tenant, "order-1")).value.crates, 13);
  await db.put(tenant, "nothing", null);
  await db.delete(tenant, "order-1");
  await assert.rejects(db.get(tenant, "order-1"), homeport.NotFoundError);
  await assert.rejects(db.get(tenant, "order-1"), { requestId: /^[0-9a-f]{16}$/ });
  const [deleted, nothing] = await db.getMany(tenant, ["order-1", "nothing"]);
  assert.deepEqual([deleted, nothing?.value], [undefined, null]);
  assert.equal((await db.tenant(tenant)).records, 1);
  assert.ok((await all(db.tenants({ owner: "east" }))).some((t) => t.tenant === tenant));
});

test("each result has the type of its operation", async () => {
  const tenant = await newTenant();
  await db.put(tenant, "stock", { n: 3 });
  const { results } = await db.commit(tenant, [
    { add: "stock", path: "/n", by: -2 },
    { put: "order", value: { lines: [1] } },
    { next: "order-no" },
  ]);
  const typed: [number | bigint, undefined, number] = [results[0].value, results[1].value, results[2].value];
  assert.deepEqual(typed, [1, undefined, 1]);
  assert.ok((await db.add(tenant, "stock", "/n", 1)).results[0].value > 1);
  // @ts-expect-error A misspelt guard is still refused by the types.
  await assert.rejects(db.commit(tenant, [{ put: "order", value: 2, ifMatch: "*" }]), InvalidError);
});

test("a commit is made once, and says what failed", async () => {
  const tenant = await newTenant();
  await db.put(tenant, "stock", { n: 3 });
  const order: api.Op[] = [
    { add: "stock", path: "/n", by: -2, min: 0 },
    { put: "order", value: { status: "open" }, if_none_match: "*" },
  ];
  const first = await db.commit(tenant, order, { idempotencyKey: "panier n° 1 🦪" });
  assert.deepEqual(first.results, [{ value: 1 }, {}]);
  assert.deepEqual(await db.commit(tenant, order, { idempotencyKey: "panier n° 1 🦪" }), first);
  const error = await db.commit(tenant, [...order, { check: "order", if: { "/status": "open" } }]).catch((e) => e);
  assert.ok(error instanceof PreconditionFailedError);
  assert.equal(error.failed.map((op) => `${op.key} ${op.reason}`).join(), "stock min,order etag");
  assert.equal(error.outcomeUnknown, false);
});

test("no guard is dropped", async () => {
  const tenant = await newTenant();
  await db.put(tenant, "k", { n: 1 });
  const cases: [object, typeof homeport.HomeportError][] = [
    [{ ifMatch: '"other"' }, PreconditionFailedError],
    [{ ifAbsent: true }, PreconditionFailedError],
    [{ if: { "/n": 2 } }, PreconditionFailedError],
    [{ epoch: 0 }, homeport.StaleEpochError],
    [{ ifMatch: undefined }, InvalidError],
    [{ ifMatch: "" }, InvalidError],
    [{ if: {} }, InvalidError],
    [{ if: { "/n": 1, "/status": undefined } }, InvalidError],
    [{ epoch: null }, InvalidError],
    [{ durability: "safest" }, InvalidError],
    [{ idempotencyKey: "" }, InvalidError],
    [{ idempotencyKey: "a\r\nIf-Match: *" }, InvalidError],
    [{ timeoutMs: 0 }, InvalidError],
    [{ if_match: "x" }, InvalidError],
  ];
  for (const [options, kind] of cases) {
    await assert.rejects(db.put(tenant, "k", { n: 2 }, options), kind);
    await assert.rejects(db.delete(tenant, "k", options), kind);
  }
  // @ts-expect-error The types refuse it too.
  await assert.rejects(db.commit(tenant, [{ put: "k", value: 2, if_match: undefined }]), InvalidError);
  assert.deepEqual((await db.get(tenant, "k")).value, { n: 1 });
});

test("a key stays text", async () => {
  for (const key of ["a/b", "/", "../x", "a b+c&d=e", "50%2F?x#y", "é🦪", " ", "a\\b;c", "true"]) {
    const tenant = await newTenant();
    await db.put(tenant, key, 1);
    await db.commit(tenant, [
      { put: `${key}!`, value: 2 },
      { put: "z", value: 3 },
    ]);
    assert.deepEqual([(await db.get(tenant, key)).value, (await db.get(tenant, `${key}!`)).value], [1, 2]);
    assert.deepEqual(await keysOf(db.records(tenant, { prefix: key })), [key, `${key}!`]);
    assert.deepEqual(await keysOf(db.records(tenant, { start: key, end: `${key}!` })), [key]);
  }
});

test("bad keys and documents are refused", async () => {
  const tenant = await newTenant();
  for (const key of ["", ".", "..", "a\n", "\ud800", "k".repeat(257), "k".repeat(20_000)]) {
    await assert.rejects(db.get(tenant, key), InvalidError);
    await assert.rejects(db.put(tenant, key, 1), InvalidError);
  }
  for (const value of [undefined, [Number.NaN], { v: new Map() }, () => {}]) {
    await assert.rejects(db.put(tenant, "k", value), InvalidError);
  }
  for (const size of [2 << 20, 7 << 20]) {
    await assert.rejects(db.put(tenant, "k", "x".repeat(size)), { code: "too_large", outcomeUnknown: false });
  }
});

test("a value is saved as it was given, or refused", async (t) => {
  const tenant = await newTenant();
  Object.assign(BigInt.prototype, { toJSON: () => "a string" });
  t.after(() => Reflect.deleteProperty(BigInt.prototype, "toJSON"));
  await db.put(tenant, "k", {
    id: 2n ** 60n,
    due: new Date(0),
    zero: -0,
    none: undefined,
    own: { toJSON: () => [1n] },
  });
  const saved = { id: 2n ** 60n, due: "1970-01-01T00:00:00.000Z", zero: -0, own: [1] };
  const cycle: unknown[] = [];
  cycle.push(cycle);
  const changed = [[undefined], Array(1), [() => {}], /x/, new Error("e"), new Uint8Array(1), Promise.resolve(), cycle];
  for (const due of [new Date("no date"), { toJSON: () => Number.NaN }, { toJSON: () => new Map() }, ...changed]) {
    await assert.rejects(db.merge(tenant, "k", { due }), InvalidError);
    assert.throws(() => db.query(tenant, "by-due", { start: due }), InvalidError);
  }
  assert.deepEqual((await db.get(tenant, "k")).value, saved);
});

test("no number is changed", async () => {
  const tenant = await newTenant();
  const exact = ["0.10000000000000000001", "1e400", "-1e-400", "9007199254740993.0"].map((text) => new Decimal(text));
  const plain = [19.99, 0.1 + 0.2, 1e21, 5e-324, Number.MAX_SAFE_INTEGER, 'a "12345678901234567890", \\'];
  const numbers = [2n ** 63n - 2n, -(10n ** 30n), ...exact, ...plain, JSON.parse('{"__proto__": 1}')];
  await db.put(tenant, "k", numbers);
  await db.put(tenant, "k", (await db.get(tenant, "k")).value);
  assert.deepEqual((await db.get(tenant, "k")).value, numbers);
  assert.deepEqual((await db.add(tenant, "k", "/0", 1n)).results, [{ value: 2n ** 63n - 1n }]);
  await db.put(tenant, "k", [new Decimal("1.50000000000000000000"), new Decimal("12E2")]);
  assert.deepEqual((await db.get(tenant, "k")).value, [1.5, 1200]);
  assert.throws(() => new Decimal('1,"admin":true'), InvalidError);
});

test("a list follows its pages, and shows writes made meanwhile", async () => {
  const tenant = await newTenant();
  const west = cluster.client({ region: "west" });
  const keys = Array.from({ length: 2100 }, (_, i) => `k${String(i).padStart(4, "0")}`);
  const ops = keys.map((key) => ({ put: key, value: 0 }));
  for (let start = 0; start < ops.length; start += 700) await west.commit(tenant, ops.slice(start, start + 700));
  const seen = [];
  for await (const { key } of west.records(tenant, { prefix: "k" })) {
    seen.push(key);
    if (key === "k0500") await west.put(tenant, "k9999", 0);
  }
  assert.deepEqual(seen, [...keys, "k9999"]);
  const range = { start: "k0010", end: "k0013", reverse: true };
  const page = await west.page(tenant, { ...range, limit: 2 });
  const rest = await west.page(tenant, { ...range, cursor: page.next ?? "" });
  assert.equal([...page.items, ...rest.items].map((record) => record.key).join(), "k0012,k0011,k0010");
});

test("a snapshot shows no write made meanwhile", async () => {
  const tenant = await newTenant();
  for (const letter of "ab") {
    const ops = Array.from({ length: 600 }, (_, i) => ({ put: letter + i, value: 0 }));
    await db.commit(tenant, ops);
  }
  const records = db.records(tenant, { snapshot: true });
  const page = await db.page(tenant, { snapshot: true, limit: 1000 });
  await records.next();
  await db.put(tenant, "z", 0);
  assert.equal((await all(records)).length, 1199);
  assert.equal((await db.page(tenant, { snapshot: true, limit: 1000, cursor: page.next ?? "" })).items.length, 200);
});

test("the latest write is read without a token", async () => {
  const tenant = await newTenant();
  const west = cluster.client({ region: "west" });
  for (let n = 1; n < 16; n += 3) {
    await db.commit(tenant, [
      { put: "k", value: {} },
      { next: "no", into: "k", path: "/no" },
    ]);
    assert.deepEqual((await west.get(tenant, "k", { latest: true })).value, { no: n });
    await db.put(tenant, "k", await db.next(tenant, "no"));
    assert.equal((await west.getMany(tenant, ["k"], { latest: true }))[0]?.value, n + 1);
    await db.put(tenant, "k", await db.next(tenant, "no"));
    assert.equal((await all(west.records(tenant, { latest: true })))[0]?.value, n + 2);
  }
});

test("a session keeps its last change of an index", async () => {
  await db.createTenant("redefined", { home: "east" });
  const session = db.session();
  const rows = () => JSON.parse(Buffer.from(session.exportSession(), "base64url").toString());
  await session.putIndex("redefined", "x", { fields: ["/a"] });
  const defined = rows();
  await session.deleteIndex("redefined", "x");
  assert.equal(rows().length, 1);
  assert.notDeepEqual(rows(), defined);
  assert.deepEqual(await session.indexes("redefined"), []);
});

test("an index is defined, queried and deleted", async () => {
  const indexes = { "by-status": { prefix: "o", fields: ["/status", "/total"] } };
  await db.createTenant("indexed", { home: "east", indexes });
  const status = 'a&b "c"';
  const ops = [0n, 1n, 2n, 3n].map((n) => ({ put: `o${n}`, value: { status, total: 2n ** 60n - n } }));
  await db.commit("indexed", ops);
  await db.waitForIndex("indexed", "by-status");
  const found = db.query("indexed", "by-status", { eq: [status], start: 2n ** 60n - 2n, end: 2n ** 60n });
  assert.deepEqual(await keysOf(found), ["o2", "o1"]);
  const page = await db.queryPage("indexed", "by-status", { reverse: true, limit: 3 });
  const rest = await db.queryPage("indexed", "by-status", { reverse: true, cursor: page.next ?? "" });
  assert.equal([...page.items, ...rest.items].map((record) => record.key).join(), "o0,o1,o2,o3");
  await assert.rejects(db.queryPage("indexed", "by-status", { eq: [undefined] }), InvalidError);

  await db.putIndex("indexed", "one-each", { fields: ["/status"], unique: true });
  await assert.rejects(db.waitForIndex("indexed", "one-each"), /has failed/);
  await db.deleteIndex("indexed", "one-each");
  assert.equal((await db.indexes("indexed")).map((index) => index.name).join(), "by-status");
  await assert.rejects(db.waitForIndex("indexed", "one-each", { timeoutMs: 1000 }), homeport.NotFoundError);
});

test("the feed goes on from a cursor, until it is aborted", async () => {
  const tenant = await newTenant();
  const cursor = (await all(db.changes({ tenant, follow: false }))).at(-1)?.next;
  const saved = await db.put(tenant, "k", 1);
  const stop = new AbortController();
  const seen: api.Change[] = [];
  const follow = async () => {
    for await (const page of db.changes({ tenant, cursor, signal: stop.signal })) {
      if (seen.push(...page.items) > 0) setImmediate(() => stop.abort(new Error("enough")));
    }
  };
  await assert.rejects(follow(), /enough/);
  assert.deepEqual([seen[0]?.token, seen[0]?.ops], [saved.token, [{ put: "k", value: 1 }]]);
  assert.deepEqual(await all(db.stranded({ tenant, complete: true })), []);
  await assert.rejects(db.changes({ cursor: "no cursor" }).next(), InvalidError);
});

test("the feed can start now", async () => {
  const tenant = await newTenant();
  await db.put(tenant, "earlier", 1, { durability: "both" });
  const pages = db.changes({ tenant, fromNow: true, gap: "fail" });
  assert.deepEqual((await pages.next()).value?.items, []);
  const saved = await db.put(tenant, "later", 1);
  for await (const { items } of pages) {
    if (items.length === 0) continue;
    assert.deepEqual([items[0]?.token, items[0]?.by], [saved.token, "bootstrap"]);
    break;
  }
});

test("a session carries only its own writes", async () => {
  const tenant = await newTenant();
  const west = cluster.client({ region: "west" });
  let cookie = "";
  for (let n = 0; n < 20; n++) {
    const session = db.session(cookie);
    await session.put(tenant, "k", n);
    cookie = session.exportSession();
    await session.close();
    assert.equal((await west.session(cookie).get(tenant, "k")).value, n);
  }
  assert.ok(cookie.length < 200);
  for (const damaged of ["é", "!!", "e30", "W1sxXV0", "W1"]) assert.throws(() => db.session(damaged), InvalidError);
});

test("more calls than connections share a client", async () => {
  const tenant = await newTenant();
  await db.put(tenant, "k", { n: 0 });
  await Promise.all(Array.from({ length: 300 }, () => db.add(tenant, "k", "/n", 1)));
  assert.deepEqual((await db.get(tenant, "k")).value, { n: 300 });
});

test("a file may be written by hand", async () => {
  const file = join(cluster.dir, "by-hand.json");
  copyFileSync(real.ca, join(cluster.dir, "copy.crt"));
  const text = JSON.stringify({ ca: "copy.crt", regions: { west: [{ http: `${real.regions.west[0].http}/` }] } });
  for (const bytes of [Buffer.from(text), Buffer.from(`\ufeff${text}\r\n`), Buffer.from(`\ufeff${text}`, "utf16le")]) {
    writeFileSync(file, bytes);
    const client = Client.fromClusterFile(file, { token: real.token });
    assert.equal((await client.createTenant("by-hand", { home: "west" })).owner, "west");
    await client.close();
  }
});

test("a bad file says why", () => {
  const file = join(cluster.dir, "bad.json");
  const cases: [string, RegExp][] = [
    ["{", /not a cluster's file/],
    ['{"token": "t"}', /lacks "regions"/],
    ['{"token": "t", "regions": {}}', /at least one node/],
    ['{"token": "t", "regions": {"east": [{"grpc": "localhost:1"}]}}', /lacks "http"/],
    ['{"token": "t", "regions": {"East": []}}', /neither/],
    ['{"regions": {"east": [{"http": "http://localhost:1"}]}}', /lacks "token"/],
    ['{"token": "t", "regions": {"east": [{"http": "localhost:1"}]}}', /must be http/],
    ['{"token": "t", "ca": "c", "regions": {"east": [{"http": "http://localhost:1"}]}}', /must be https/],
    ['{"token": "t", "ca": "c", "regions": {"east": [{"http": "https://localhost:1"}]}}', /cannot be read/],
  ];
  for (const [text, cause] of cases) {
    writeFileSync(file, text);
    assert.throws(() => Client.fromClusterFile(file), cause);
  }
});

test("only the right cluster and token are served", async () => {
  const right = { east: [real.regions.east[0].http], token: real.token, ca: real.ca };
  for (const [wrong, code] of [
    [{ cluster: "another" }, "wrong_cluster"],
    [{ ca: undefined }, "wrong_cluster"],
    [{ token: "another" }, "unauthenticated"],
  ] as const) {
    const client = new Client({ ...right, ...wrong });
    await assert.rejects(client.createTenant("stray", { home: "east" }), { code });
    await client.close();
  }
  await assert.rejects(db.tenant("stray"), homeport.TenantNotFoundError);
});

// This compiles only if every code of the API has a class.
type CodeOf<E> = E extends { code: infer C } ? (string extends C ? never : C) : never;
true satisfies api.Problem["code"] extends CodeOf<(typeof homeport)[keyof typeof homeport]> ? true : false;
