import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { test } from "node:test";
import { Client } from "homeport";
import { startCluster } from "homeport/testing";

test("the cluster can be cut and killed", async (t) => {
  const cluster = await startCluster(t);
  const db = cluster.client();
  await db.createTenant("acme", { home: "east" });
  await cluster.cut();
  await assert.rejects(db.put("acme", "k", 1, { durability: "both", timeoutMs: 500 }), /unavailable|owner_unreachable/);
  await cluster.heal();
  await cluster.kill("west");
  await cluster.start("west");
  await cluster.wait();
  await db.put("acme", "k", 2, { durability: "both" });
  await assert.rejects(cluster.kill("north"), /not in this cluster/);
});

test("a closed cluster leaves nothing", async () => {
  const cluster = await startCluster();
  const db = Client.fromClusterFile(cluster.file, { timeoutMs: 200 });
  await cluster.close();
  await assert.rejects(db.put("acme", "k", 1), { code: "unavailable", outcomeUnknown: false });
  await db.close();
  await assert.rejects(db.get("acme", "k"), /closed/);
  assert.equal(existsSync(cluster.dir), false);
});

test("a failed start says why", async () => {
  await assert.rejects(startCluster({ flags: ["--no-such"] }), /unknown flag/);
  process.env.HOMEPORT_BIN = "no-such-program";
  await assert.rejects(startCluster(), /HOMEPORT_BIN/);
});
