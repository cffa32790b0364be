// Opens connections. The time of a name's lookup is not counted against the node.

import type { LookupAddress } from "node:dns";
import { lookup } from "node:dns/promises";
import { isIP, type LookupFunction } from "node:net";
import { buildConnector } from "undici";

const connectPatienceMs = 2000;
const lookupLifeMs = 30_000;

/** Returns the connector for one node. Its new connections share one lookup, which goes on if their calls give up. */
export function connector(ca: Buffer | undefined): buildConnector.connector {
  let addresses: LookupAddress[] = [];
  let lookedUp: Promise<void> | undefined;
  let staleAt = 0;

  const known: LookupFunction = (_host, options, answer) => {
    const [first] = addresses;
    if (options.all || !first) process.nextTick(answer, null, addresses);
    else process.nextTick(answer, null, first.address, first.family);
  };
  const connect = buildConnector({ timeout: connectPatienceMs, lookup: known, ...(ca && { ca }) });

  async function lookUp(host: string): Promise<void> {
    staleAt = Number.POSITIVE_INFINITY;
    try {
      addresses = await lookup(host, { all: true });
      staleAt = performance.now() + lookupLifeMs;
    } catch (error) {
      staleAt = 0;
      throw error;
    }
  }

  return (options, done) => {
    if (isIP(options.hostname)) return connect(options, done);
    if (!lookedUp || performance.now() > staleAt) lookedUp = lookUp(options.hostname);
    const opened: buildConnector.Callback = (...outcome) => {
      const [error] = outcome;
      if (error && Number.isFinite(staleAt)) staleAt = 0; // The node may come back at another address.
      done(...outcome);
    };
    lookedUp.then(() => connect(options, opened)).catch((error) => done(error, null));
  };
}
