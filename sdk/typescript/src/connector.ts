// Opens connections. A name's lookup has a patience of its own.

import type { LookupAddress } from "node:dns";
import { lookup } from "node:dns/promises";
import { isIP, type LookupFunction } from "node:net";
import { buildConnector, errors } from "undici";

const connectPatienceMs = 2000;
const lookupPatienceMs = 6000; // A resolver asks its second nameserver after 5 s.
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
    inTime(lookedUp)
      .then(() => connect(options, opened))
      .catch((error) => done(error, null));
  };
}

function inTime(lookedUp: Promise<void>): Promise<void> {
  return new Promise((resolve, reject) => {
    const late = () => reject(new errors.ConnectTimeoutError("its name was not looked up in time"));
    const timer = setTimeout(late, lookupPatienceMs).unref();
    lookedUp.then(resolve, reject).finally(() => clearTimeout(timer));
  });
}
