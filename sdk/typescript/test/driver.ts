// Lets the scenarios of test/clients use this client. Its doc.go has the protocol.

import assert from "node:assert/strict";
import { randomInt } from "node:crypto";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { type api, Client, ClosedError, HomeportError, type Region } from "homeport";

interface Order {
  do: string;
  tenant: string;
  key: string;
  value: unknown;
  idempotency_key: string;
  durability: "safe" | "both" | "";
  latest: boolean;
  timeout_ms: number;
}

const root = Client.fromClusterFile(process.argv[2] ?? "");
let db = root;
let feed: AsyncGenerator<api.ChangesResponse, void> | undefined;
let listed: AsyncGenerator<unknown, void>;
const copy = new Map<string, unknown>();
const lingering: Promise<unknown>[] = [];

async function follow(tenant: string, key: string): Promise<Record<string, unknown>> {
  feed ??= db.changes({ tenant });
  while (!copy.has(key)) {
    for (const change of (await feed.next()).value?.items ?? []) {
      if (change.kind === "reset") copy.clear();
      for (const op of change.ops ?? []) if ("put" in op) copy.set(op.put, op.value);
    }
  }
  return Object.fromEntries(copy);
}

async function expire(tenant: string): Promise<unknown> {
  let defined = false;
  for await (const page of db.changes({ tenant })) {
    if (page.caught_up && !defined) {
      defined = true;
      await db.putIndex(tenant, "carts", { fields: ["/until"], expire: true });
    }
    const expiry = page.items.find((change) => change.expired);
    if (expiry) return expiry.ops?.map((op) => ("delete" in op ? op.delete : ""));
  }
  return null;
}

async function records(tenant: string, timeoutMs: number): Promise<Record<string, unknown>> {
  const all = new Map<string, unknown>();
  for await (const record of db.records(tenant, { timeoutMs })) all.set(record.key, record.value);
  return Object.fromEntries(all);
}

async function saveAgain(tenant: string, key: string, timeoutMs: number): Promise<void> {
  await db.put(tenant, "by-get", (await db.get(tenant, key, { latest: true })).value);
  await db.put(tenant, "by-list", (await records(tenant, timeoutMs))[key]);
  await db.put(tenant, "by-feed", (await follow(tenant, key))[key]);
}

/** Returns the record, or undefined if the call is aborted first. */
function getWithin(ms: number, tenant: string, key: string): Promise<{ value: unknown } | undefined> {
  const signal = AbortSignal.timeout(ms);
  return db
    .get(tenant, key, { signal })
    .catch((error) => (error === signal.reason ? undefined : Promise.reject(error)));
}

async function cancelAtRandom(tenant: string, caller: number): Promise<void> {
  for (let i = 0; i < 200; i++) {
    const record = await getWithin(randomInt(10), tenant, String(caller));
    if (record) assert.equal(record.value, caller);
  }
}

async function exhaust(pages: AsyncIterable<unknown>): Promise<void> {
  for await (const _ of pages);
}

async function obey({ tenant, key, value, timeout_ms: timeoutMs, ...order }: Order): Promise<unknown> {
  const options = {
    timeoutMs,
    idempotencyKey: order.idempotency_key || undefined,
    durability: order.durability || undefined,
  };
  switch (order.do) {
    case "create":
      await db.createTenant(tenant, { home: value as Region, timeoutMs });
      return null;
    case "put":
      await db.put(tenant, key, value, options);
      return null;
    case "add":
      return (await db.add(tenant, key, "/n", 1, options)).results[0].value;
    case "get":
      return (await db.get(tenant, key, { latest: order.latest, timeoutMs })).value;
    case "records":
      return records(tenant, timeoutMs);
    case "begin":
      listed = db.records(tenant);
      await listed.next();
      return null;
    case "finish":
      await exhaust(listed);
      return null;
    case "replay": {
      const keys = [];
      for await (const item of db.stranded({ tenant, state: "open", complete: true, timeoutMs })) {
        keys.push((await db.replay(item.id, { timeoutMs })).ops[0]?.key);
      }
      return keys;
    }
    case "delete_index":
      await db.deleteIndex(tenant, key, { timeoutMs });
      return null;
    case "follow":
      return follow(tenant, key);
    case "expire":
      return expire(tenant);
    case "copy":
      await saveAgain(tenant, key, timeoutMs);
      return null;
    case "crowd":
      await Promise.all(Array.from({ length: value as number }, () => db.add(tenant, key, "/n", 1, options)));
      return null;
    case "hurry":
      while (!(await getWithin(500, tenant, key)));
      return null;
    case "cancel":
      await Promise.all(Array.from({ length: value as number }, (_, caller) => cancelAtRandom(tenant, caller)));
      return null;
    case "linger":
      for (let i = 0; i < (value as number); i++) {
        lingering.push(db.put(tenant, key, 1, { ...options, durability: "both" }).catch((error) => error));
        lingering.push(exhaust(db.changes({ tenant: "quiet" })).catch((error) => error));
      }
      return sleep(1000, null);
    case "close":
      await db.close();
      for (const end of await Promise.all(lingering)) assert.ok(end instanceof ClosedError, String(end));
      throw await lingering[0];
    case "drain":
      await exhaust(db.changes({ tenant, follow: false, timeoutMs }));
      return null;
    case "export":
      return db.exportSession();
    case "import":
      db = db.session(value as string);
      return null;
  }
  throw new Error(`there is no order ${order.do}`);
}

for await (const line of createInterface({ input: process.stdin })) {
  try {
    console.log(JSON.stringify({ value: await obey(JSON.parse(line)) }));
  } catch (error) {
    if (!(error instanceof HomeportError)) throw error;
    console.log(JSON.stringify({ code: error.code, detail: error.detail, outcome_unknown: error.outcomeUnknown }));
  }
}
await root.close();
