// Lets the scenarios of test/clients use this client. Its doc.go has the protocol.

import { createInterface } from "node:readline";
import { type api, Client, HomeportError, type Region } from "homeport";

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
const copy = new Map<string, unknown>();

async function follow(tenant: string, key: string): Promise<unknown> {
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
    case "records": {
      const all = new Map<string, unknown>();
      for await (const record of db.records(tenant, { timeoutMs })) all.set(record.key, record.value);
      return Object.fromEntries(all);
    }
    case "replay": {
      const keys = [];
      for await (const item of db.stranded({ tenant, state: "open", complete: true, timeoutMs })) {
        keys.push((await db.replay(item.id, { timeoutMs })).ops[0]?.key);
      }
      return keys;
    }
    case "follow":
      return follow(tenant, key);
    case "expire":
      return expire(tenant);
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
