// Times each call beside the same request made with undici alone, in turn, on a tiny cluster: `make sdk-bench`.

import assert from "node:assert/strict";
import { randomInt } from "node:crypto";
import { readFileSync } from "node:fs";
import { startCluster } from "homeport/testing";
import { request } from "undici";

// For each kind of call.
const durationMs = 2000;

function order(lines: number) {
  const line = () => ({ sku: `sku-${randomInt(1e6)}`, count: randomInt(50), price: randomInt(10_000) / 100 });
  return { status: "open", lines: Array.from({ length: lines }, line) };
}

function medianUs(times: number[]): number {
  return Math.round(1000 * (times.sort((a, b) => a - b)[times.length >> 1] ?? Number.NaN));
}

const cluster = await startCluster();
const db = cluster.client();
const file = JSON.parse(readFileSync(cluster.file, "utf8"));
const records = `${file.regions.east[0].http}/v1/tenants/acme/records`;
const headers = { authorization: `Bearer ${file.token}` };

async function bare(path: string, document?: unknown): Promise<unknown> {
  const options = document ? { method: "PUT", headers, body: JSON.stringify(document) } : { headers };
  const { statusCode, body } = await request(records + path, options);
  assert.equal(statusCode, 200);
  return body.json();
}

async function compare<T>(name: string, ours: () => Promise<T>, alone: () => unknown, check: (answer: T) => void) {
  const clientTimes = [];
  const bareTimes = [];
  const answers = [];
  for (const end = performance.now() + durationMs; performance.now() < end;) {
    const began = performance.now();
    answers.push(await ours());
    const between = performance.now();
    await alone();
    bareTimes.push(performance.now() - between);
    clientTimes.push(between - began);
    if (answers.length === 20) answers.splice(0).forEach(check);
  }
  answers.forEach(check);
  const [client, plain] = [medianUs(clientTimes), medianUs(bareTimes)];
  console.log(`node ${name}: ${client} us, bare ${plain}, ${(client / plain).toFixed(2)}x`);
}

await db.createTenant("acme", { home: "east" });
for (const lines of [5, 2000]) {
  const document = order(lines);
  await compare(
    `put ${lines}`,
    () => db.put("acme", "k", document),
    () => bare("/bare", document),
    (saved) => assert.ok(saved.seq > 0),
  );
  await compare(
    `get ${lines}`,
    () => db.get("acme", "k"),
    () => bare("/k"),
    (record) => assert.deepEqual(record.value, document),
  );
}
const ops = Array.from({ length: 100 }, (_, i) => ({ put: `p${i}`, value: order(5) }));
await db.commit("acme", ops);
await compare(
  "page",
  () => db.page("acme", { prefix: "p" }),
  () => bare("?prefix=p"),
  (page) => assert.equal(page.items.length, 100),
);
await cluster.close();
