// What only Node has: signals, an event loop that a program can stall, and its own resolver.

import assert from "node:assert/strict";
import dns from "node:dns/promises";
import { once } from "node:events";
import { createServer, type RequestListener } from "node:http";
import { syncBuiltinESMExports } from "node:module";
import type { AddressInfo } from "node:net";
import { type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { AbortedError, Client } from "homeport";

/** Starts a stand-in for a node, and returns it with a client. */
async function standIn(t: TestContext, answer: RequestListener, host = "127.0.0.1") {
  const server = createServer(answer).listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = server.address() as AddressInfo;
  const db = new Client({ east: [`http://${host}:${port}`], token: "t", cluster: "c" });
  t.after(async () => {
    await db.close();
    server.close().closeAllConnections();
  });
  return { server, db };
}

const answerOne: RequestListener = (_, response) => response.setHeader("homeport-cluster", "c").end("1");

test("a write that is aborted after it was sent has its doubt", async (t) => {
  let received = 0;
  const stop = new AbortController();
  const { db } = await standIn(t, () => {
    if (++received === 128) stop.abort();
  });
  const writes = Array.from({ length: 129 }, (_, i) =>
    db.put("acme", "k", 1, { idempotencyKey: String(i), signal: stop.signal }).catch((error) => error),
  );
  const errors = await Promise.all(writes);
  assert.equal(errors.pop(), stop.signal.reason); // It had no turn.
  for (const [i, error] of errors.entries()) {
    assert.ok(error instanceof AbortedError);
    const { outcomeUnknown, idempotencyKey, name, cause } = error;
    assert.deepEqual([outcomeUnknown, idempotencyKey, name, cause], [true, `${i}`, "AbortError", stop.signal.reason]);
  }
});

test("a stall of the program is not the node's silence", async (t) => {
  let requests = 0;
  const { db } = await standIn(t, (request, response) => {
    answerOne(request, response);
    if (++requests === 1) setImmediate(() => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 2100));
  });
  assert.equal((await db.get("acme", "k")).value, 1);
  assert.equal(requests, 1);
});

// In a machine's sleep only the calendar runs.
const clocks: Record<string, { now(): number }> = { "its own clock": performance, "the calendar": Date };
for (const [name, running] of Object.entries(clocks)) {
  test(`a process that was frozen for an hour of ${name} repeats no write`, async (t) => {
    let requests = 0;
    const clock = running.now.bind(running);
    const { db } = await standIn(t, (request, response) => {
      if (++requests === 1) return request.socket.destroy();
      // The client then pauses for half a second or more.
      setTimeout(() => t.mock.method(running, "now", () => clock() + 3_600_000), 100);
      return response.writeHead(429, { "homeport-cluster": "c" }).end('{"code": "overloaded", "detail": ""}');
    });
    await assert.rejects(db.put("acme", "k", 1, { timeoutMs: 7_200_000 }), { outcomeUnknown: true });
    assert.equal(requests, 2);
  });
}

test("a slow lookup is no silence", async (t) => {
  const lookup = t.mock.method(dns, "lookup", () => sleep(3100, [{ address: "127.0.0.1", family: 4 }]));
  syncBuiltinESMExports();
  const { db } = await standIn(t, answerOne, "east-0.test");
  await Promise.all(Array.from({ length: 10 }, () => db.get("acme", "k")));
  assert.equal(lookup.mock.callCount(), 1);
});

test("a name that is never found is left", async (t) => {
  t.mock.method(dns, "lookup", () => new Promise(() => {}));
  syncBuiltinESMExports();
  const { server } = await standIn(t, answerOne);
  const { port } = server.address() as AddressInfo;
  const db = new Client({ east: ["http://east.test:1"], west: [`http://127.0.0.1:${port}`], token: "t", cluster: "c" });
  t.after(() => db.close());
  assert.equal((await db.get("acme", "k"))?.value, 1);
});
