// Has a session's reads show its own writes, and tells it when one of them has been undone.
//
// Numbers alone cannot say which token to keep. A takeover strands seq 10 of one epoch and goes on in the next, and a
// region that returns on old disks loses seq 10 and gives out seq 5 in the same epoch. So a token is dropped only on a
// node's word: for a later one of the same epoch and span, or once a read has asked what became of it.

import { deflateSync, inflateSync } from "node:zlib";
import { pause } from "./alarm.js";
import {
  ClosedError,
  HomeportError,
  InvalidError,
  TenantNotFoundError,
  TrimmedError,
  UnavailableError,
} from "./errors.js";
import { decode, encode } from "./json.js";
import { header, query, segment } from "./request.js";
import type { Answer, Cluster, Region, Request } from "./routing.js";

// How long a node waits for a token's write.
const tokenWaitMs = 1000;
const questionTimeoutMs = 4000;
const splitPauseMs = 250;
// In base64 these take 4,000 of a cookie's 4,096 bytes. What fits stays in the form that clients of 0.4.0 read.
const uncompressedBytes = 3000;
const greatestSessionBytes = 64 << 20;
// The span of a token that has replaced a stranded write.
const anybodys = "anybody";

/** A place in a tenant's history. The span is empty if no node has named it. */
export interface Write {
  epoch: number | bigint;
  seq: number;
  span: string;
  token: string;
}

/** Whether a write survives only if the other does, and then comes no earlier. A tenant's creation has seq 0. */
function standsFor(write: Write, other: Write): boolean {
  if (other.seq === 0 || (other.span === anybodys && write.seq > 0)) return write.epoch >= other.epoch;
  const sameHistory = write.epoch === other.epoch && write.span === other.span && write.span !== "";
  return write.token === other.token || (sameHistory && write.seq >= other.seq);
}

/** A change of an index has no span, and comes before the write of its seq. */
function inOrder(a: Write, b: Write): number {
  if (a.epoch === b.epoch) return a.seq - b.seq || Number(a.span !== "") - Number(b.span !== "");
  return a.epoch < b.epoch ? -1 : 1;
}

const none: readonly Write[] = [];

/** For each tenant, enough tokens to stand for all of a session's writes. A list is never changed once it is stored. */
export class Tokens {
  readonly #written = new Map<string, readonly Write[]>();

  of(tenant: string): readonly Write[] {
    return this.#written.get(tenant) ?? none;
  }

  remember(tenant: string, { epoch, seq, span, token }: Write): void {
    const write = { epoch, seq, span, token };
    const kept = this.of(tenant);
    if (kept.some((w) => standsFor(w, write))) return;
    this.#written.set(tenant, [...kept.filter((w) => !standsFor(write, w)), write]);
  }

  /** Takes the answer to a change of an index. Of two between the same writes, the later stands for both. */
  rememberChange(tenant: string, answer: Answer): void {
    const change = placeIn(answer);
    if (!change) return;
    const others = this.of(tenant).filter((w) => inOrder(w, change) !== 0);
    this.#written.set(tenant, others);
    this.remember(tenant, change);
  }

  forget(tenant: string, write: Write): void {
    const others = this.of(tenant).filter((w) => w !== write);
    this.#written.set(tenant, others);
  }

  /** The Python client has the same format. */
  export(): string {
    const rows = [...this.#written].flatMap(([tenant, writes]) =>
      writes.map((w) => [tenant, w.epoch, w.seq, w.span, w.token]),
    );
    const text = Buffer.from(encode(rows));
    return (text.length > uncompressedBytes ? deflateSync(text) : text).toString("base64url");
  }

  static restore(exported: string): Tokens {
    const tokens = new Tokens();
    try {
      const packed = Buffer.from(exported, "base64url");
      const text = packed.indexOf("[") === 0 ? packed : inflateSync(packed, { maxOutputLength: greatestSessionBytes });
      const rows = decode(text.toString());
      if (!Array.isArray(rows)) throw new TypeError("it is no list");
      for (const row of rows) {
        const shape = row.map((cell: unknown) => (typeof cell === "bigint" ? "number" : typeof cell)).join();
        if (shape !== "string,number,number,string,string") throw new TypeError(`a row is ${shape}`);
        const [tenant, epoch, seq, span, token] = row;
        header("a session's token", token);
        tokens.#written.set(tenant, [...tokens.of(tenant), { epoch, seq: Number(seq), span, token }]);
      }
    } catch (cause) {
      throw new InvalidError("the session is damaged; pass just what exportSession returned", { cause });
    }
    return tokens;
  }
}

/**
 * Makes a read that shows the session's writes to the tenant.
 *
 * A list's later page must also show its floor, which is the page before. That stands for the writes it has shown.
 *
 * A request takes one token, so it gets the latest. Any other write that is in force there comes before that one, so
 * the answer shows it. The same region is then asked whether each is.
 */
export async function readAfter(
  cluster: Cluster,
  tokens: Tokens,
  tenant: string,
  request: Request,
  floor?: Write,
  shown = none,
): Promise<Answer> {
  const deadline = performance.now() + request.timeoutMs;
  const read = { cluster, tokens, tenant, request, floor, deadline };
  for (;;) {
    const unshown = tokens.of(tenant).filter((write) => !shown.includes(write));
    const writes = unshown.concat(floor ?? none);
    const latest = writes.sort(inOrder).pop();
    if (latest === undefined) return cluster.call(request);
    const answer = await cluster.call(withToken(request, latest.token, deadline - performance.now()));
    if (ofDeletedTenant(answer) && latest !== floor) {
      tokens.forget(tenant, latest);
      continue;
    }
    if (losesOnlyAPlace(read, latest, answer)) {
      replaceWithSurvivor(read, latest, answer);
      continue;
    }
    if (cutOff(answer)) return report(read, latest, answer);
    if (!served(answer) || answer.unconfirmed) return answer;
    for (let earlier = writes[0]; earlier !== undefined; earlier = writes[0]) {
      const fate = await askAgain(read, answer, earlier);
      if (fate === undefined) break;
      if (cutOff(fate) && !losesOnlyAPlace(read, earlier, fate)) return report(read, earlier, fate, latest);
      // The session does not keep the floor in its place.
      if (latest !== floor || !served(fate)) tokens.forget(tenant, earlier);
      writes.shift();
    }
    if (writes.length === 0) return answer;
    if (performance.now() + 2 * splitPauseMs > deadline) {
      throw new UnavailableError(`${answer.answerer} answered, but could not be asked about earlier writes; try again`);
    }
    await pause(splitPauseMs, request.signal);
  }
}

export function withToken(request: Request, token: string, timeoutMs: number): Request {
  const headers = { ...request.headers, "homeport-after": header("after", token) };
  return { ...request, headers, timeoutMs, waitMs: tokenWaitMs };
}

/** What the questions of one read share. */
interface Read {
  cluster: Cluster;
  tokens: Tokens;
  tenant: string;
  request: Request;
  floor: Write | undefined;
  deadline: number;
}

/** Returns what a region says of a write, or undefined. The question is a list of no records, so it is quick. */
async function ask(read: Read, via: Region, latest: boolean, write: Write): Promise<Answer | undefined> {
  const path = `/v1/tenants/${segment("a tenant", read.tenant)}/records${query({ prefix: "~~~", limit: 1, latest })}`;
  const timeoutMs = Math.min(questionTimeoutMs, read.deadline - performance.now());
  if (timeoutMs <= 0) return undefined;
  const question = { ...read.request, method: "GET", path, headers: {}, body: null, far: latest };
  try {
    return await read.cluster.call(withToken(question, write.token, timeoutMs), via);
  } catch (error) {
    if (!(error instanceof HomeportError) || error instanceof ClosedError) throw error;
    return undefined;
  }
}

/**
 * Returns what the region that gave the first answer says of a write, or undefined if it cannot be asked.
 *
 * The other region's word would not do: a deposed region still serves a write that the survivor has stranded. Behind a
 * gateway the client cannot choose the region, but `latest` reaches the owner.
 */
async function askAgain(read: Read, first: Answer, write: Write): Promise<Answer | undefined> {
  const answerer = read.cluster.regions.find((region) => region.name === first.answerer) ?? first.via;
  const ways = [...new Set([first.via, answerer])].map((via) => ({ via, latest: read.request.far }));
  if (!read.request.far) ways.push({ via: first.via, latest: true });
  for (const { via, latest } of ways) {
    const fate = await ask(read, via, latest, write);
    if (!fate) continue;
    if (cutOff(fate) || ofDeletedTenant(fate)) return fate;
    if (fate.error instanceof InvalidError) throw fate.error;
    if (served(fate) && fate.answerer === first.answerer && !fate.unconfirmed) return fate;
  }
  return undefined;
}

/**
 * Returns one refusal for all of the session's writes that are undone, now that one write or the floor is.
 * The floor may be anybody's write, so if only that is undone, the list has just to begin again.
 */
async function report(read: Read, write: Write, refusal: Answer, inForce?: Write): Promise<Answer> {
  const undone: [Write, Answer][] = [];
  for (const kept of read.tokens.of(read.tenant).toSorted(inOrder)) {
    if (kept === inForce) continue;
    const fate = kept === write ? refusal : await ask(read, refusal.via, false, kept);
    if (fate && cutOff(fate) && !losesOnlyAPlace(read, kept, fate)) undone.push([kept, fate]);
  }
  // Only after the last wait, so that an aborted call drops no report.
  for (const [kept, fate] of undone) replaceWithSurvivor(read, kept, fate);
  if (undone.length > 0 || write !== read.floor) return undone.at(-1)?.[1] ?? refusal;
  throw new TrimmedError("a failover has undone a write that an earlier page showed; begin the list again");
}

/**
 * Whether a stranded token may be anybody's write, and only stands for earlier ones.
 * Those have outlasted a takeover, so both regions have them.
 */
function losesOnlyAPlace({ floor }: Read, write: Write, { error }: Answer): boolean {
  return write.span === anybodys && write !== floor && error?.code === "stranded";
}

/** The last token also stood for earlier writes that survive, which a replica that lags may still lack. */
function replaceWithSurvivor({ tokens, tenant }: Read, write: Write, refusal: Answer): void {
  tokens.forget(tenant, write);
  const survivor = placeIn(refusal, refusal.error?.code === "stranded" ? anybodys : "");
  if (survivor && tokens.of(tenant).every((kept) => inOrder(kept, write) < 0)) tokens.remember(tenant, survivor);
}

function placeIn({ reply: { headers } }: Answer, span = ""): Write | undefined {
  const { "homeport-token": token, "homeport-epoch": epoch, "homeport-seq": seq } = headers;
  return token && epoch ? { epoch: decode(epoch) as Write["epoch"], seq: Number(seq), span, token } : undefined;
}

function served({ error }: Answer): boolean {
  return error === undefined || error.code === "not_found";
}

export function cutOff({ error }: Answer): boolean {
  return error?.code === "stranded" || error?.code === "lost";
}

/** Whether the token's tenant is gone. The name may have another by now. */
function ofDeletedTenant({ error }: Answer): boolean {
  return error instanceof TenantNotFoundError && error.problem?.epoch !== undefined;
}
