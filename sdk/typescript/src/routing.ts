// Takes a request to a node that can answer it, and retries until its deadline.
//
// The client keeps to one node of each region until that fails. A region that fails several times in a row, is fenced,
// or gives an unconfirmed answer is avoided: calls then start in the other. Now and then one call asks whether it is
// back.
//
// Invariants:
//
// - Every request names the cluster, and only an answer that repeats that name is believed.
// - A write whose attempt may have arrived ends as a success, or with `outcomeUnknown`.
// - An unconfirmed answer is returned only after the other region has been asked.

import { setTimeout as sleep } from "node:timers/promises";
import type * as api from "./api.js";
import * as errors from "./errors.js";
import { decode } from "./json.js";
import { NoReply, type Reply, type Transport } from "./transport.js";

/** The refusals that a retry may end. */
export const passing = new Set(["unavailable", "overloaded", "fenced", "owner_unreachable", "not_caught_up"]);

// For a node's answer, beyond any wait that was asked for. It doubles after every second silence.
const readPatienceMs = 2000;
const writePatienceMs = 3000;
const probePatienceMs = 500;
const probeGapMs = 5000;
const shortestPauseMs = 4;
const longestPauseMs = 1000;
const shortestAttemptMs = 20;
const lastChanceMs = 250;
// An idempotency key may expire after an hour, and a retry would then write again.
const keyProtectsMs = 55 * 60_000;
const strikesToAvoid = 3;

export interface Request {
  method: string;
  path: string;
  headers: Record<string, string>;
  body: Buffer | null;
  timeoutMs: number;
  /** How long a sound node may hold the request. */
  waitMs: number;
  /** Every write has one, and no read. */
  idempotencyKey: string | undefined;
  signal: AbortSignal | undefined;
}

/** A node's last word: a success, or a refusal that no retry would change. */
export class Answer {
  constructor(
    readonly reply: Reply,
    readonly error: errors.HomeportError | undefined,
    readonly via: Region,
  ) {}

  get unconfirmed(): boolean {
    return this.reply.headers["homeport-unconfirmed"] !== undefined;
  }

  /** The region whose data this is. A node may pass a read on to the other. */
  get answerer(): string {
    return this.reply.headers["homeport-answered-by"] ?? this.reply.headers["homeport-region"] ?? this.via.name;
  }
}

/** An attempt that brought no last word. */
interface Miss {
  error: errors.HomeportError;
  fromNode?: boolean;
  mayBeApplied?: boolean;
  silent?: boolean;
}

/** A region's addresses, and how it has fared. */
export class Region {
  avoided = false;
  nextProbe = 0;
  #strikes = 0;

  constructor(
    readonly name: string,
    readonly urls: readonly string[],
    private current: number,
  ) {}

  get url(): string {
    return this.urls[this.current] as string;
  }

  /** Moves on from a node that has failed. Of many calls that failed there together, only the first counts. */
  leave(url: string, strikes: number): void {
    if (url !== this.url) return;
    this.current = (this.current + 1) % this.urls.length;
    this.#strikes += strikes;
    if (this.#strikes >= strikesToAvoid) this.avoid();
  }

  avoid(): void {
    this.avoided = true;
    this.nextProbe = performance.now() + probeGapMs;
  }

  trust(): void {
    this.avoided = false;
    this.#strikes = 0;
  }
}

/** What a client and all its sessions know of the nodes. */
export class Cluster {
  readonly regions: readonly Region[];
  readonly local: Region;

  /** The first of the regions is the one to prefer. */
  constructor(
    readonly transport: Transport,
    regions: readonly (readonly [name: string, urls: string[]])[],
    public name: string | undefined,
    readonly authorization: string,
  ) {
    // Clients spread over the nodes, but the cluster's name is learnt from the first that is listed.
    const first = (urls: string[]) => (name ? Math.floor(Math.random() * urls.length) : 0);
    this.regions = regions.map(([region, urls]) => new Region(region, urls, first(urls)));
    this.local = this.regions[0] as Region;
  }

  other(region: Region): Region | undefined {
    return this.regions.find((r) => r !== region);
  }

  /** Returns a node's last word, or throws why there is none. */
  async call(request: Request, onlyVia?: Region): Promise<Answer> {
    const call = new Call(this, request, onlyVia !== undefined);
    const answer = await call.insist(onlyVia ?? (this.local.avoided ? await this.#detour(request) : this.local));
    const doubtful = answer.unconfirmed && request.idempotencyKey === undefined && onlyVia === undefined;
    return doubtful ? call.secondOpinion(answer) : answer;
  }

  /** Chooses the first region of a call while the local one is avoided. */
  async #detour({ timeoutMs, signal }: Request): Promise<Region> {
    const { local } = this;
    const other = this.other(local);
    if (other === undefined || other.avoided) return local;
    if (performance.now() < local.nextProbe) return other;
    local.avoid(); // so that no other call waits for the same answer
    const origin = local.url;
    const patienceMs = Math.min(probePatienceMs, timeoutMs / 2);
    const probe = { method: "GET", origin, path: "/readyz", headers: {}, body: null, signal };
    const reply = await this.transport.send({ ...probe, patienceMs, leftMs: patienceMs });
    if (!(reply instanceof NoReply) && reply.status === 200) {
      local.trust();
      return local;
    }
    local.leave(origin, 1);
    return other;
  }
}

/** One request, through all its attempts. */
class Call {
  readonly #started = performance.now();
  readonly #deadline: number;
  /** A retry that the deadline cut short would only turn a plain refusal into an unknown outcome. */
  readonly #lastRetry: number;
  #mayBeApplied = false;
  #misses = 0;
  #silences = 0;
  /** The miss that best says why the call has not succeeded. */
  #cause: Miss | undefined;
  /** Addresses that are not of this cluster. */
  readonly #strangers: string[] = [];
  readonly #asked: Region[] = [];
  /** The regions in which a node has refused, and so is alive. */
  readonly #answering: Region[] = [];

  constructor(
    private readonly cluster: Cluster,
    private readonly request: Request,
    private readonly pinned: boolean,
  ) {
    this.#deadline = this.#started + request.timeoutMs;
    this.#lastRetry = this.#deadline - Math.min(lastChanceMs, request.timeoutMs / 4);
  }

  async insist(first: Region): Promise<Answer> {
    for (let region = first; ;) {
      const { url } = region;
      const outcome = await this.#attempt(region, url);
      if (!(outcome instanceof Answer)) {
        this.#note(outcome, region, url);
        region = this.#nextRegion(outcome, region);
      } else if (outcome.error && this.#mayAppeal(outcome)) {
        this.#cause ??= { error: outcome.error };
        region = this.cluster.local;
      } else {
        if (!outcome.unconfirmed) region.trust();
        if (outcome.error) this.#mark(outcome.error);
        return outcome;
      }
      await pause(this.#pauseOrGiveUp(this.#cause as Miss), this.request.signal);
    }
  }

  /** Asks the other region for a confirmed answer, and falls back on the doubtful one. */
  async secondOpinion(doubtful: Answer): Promise<Answer> {
    doubtful.via.avoid();
    const other = this.cluster.other(doubtful.via);
    for (let i = 0; other && i < strikesToAvoid && performance.now() < this.#lastRetry; i++) {
      const { url } = other;
      const outcome = await this.#attempt(other, url);
      if (outcome instanceof Answer) {
        if (outcome.unconfirmed || outcome.error instanceof errors.UnauthenticatedError) break;
        other.trust();
        return outcome;
      }
      this.#note(outcome, other, url);
      if (outcome.fromNode && outcome.error.code !== "unavailable") break;
    }
    return doubtful;
  }

  async #attempt(region: Region, url: string): Promise<Answer | Miss> {
    const { cluster, request } = this;
    if (cluster.name === undefined) {
      const greeting = await this.#send("GET", url, "/healthz", {}, null);
      const name = greeting instanceof NoReply ? undefined : greeting.headers["homeport-cluster"];
      if (!name) return { ...unanswered(url, greeting), mayBeApplied: false };
      cluster.name ??= name;
    }
    const headers = { authorization: cluster.authorization, "homeport-cluster": cluster.name, ...request.headers };
    const reply = await this.#send(request.method, url, request.path, headers, request.body);
    if (reply instanceof NoReply || reply.headers["homeport-cluster"] !== cluster.name) return unanswered(url, reply);
    if (reply.status < 300) return new Answer(reply, undefined, region);
    const problem = decode(reply.body) as api.Problem;
    const error = fromProblem(problem);
    error.requestId = reply.headers["homeport-request-id"];
    if (passing.has(error.code)) return { error, fromNode: true, mayBeApplied: problem.outcome === "unknown" };
    this.#mayBeApplied ||= problem.outcome === "unknown";
    return new Answer(reply, error, region);
  }

  #send(method: string, origin: string, path: string, headers: Request["headers"], body: Buffer | null) {
    const { idempotencyKey, waitMs, signal } = this.request;
    const usual = idempotencyKey === undefined ? readPatienceMs : writePatienceMs;
    const leftMs = Math.max(this.#deadline - performance.now(), shortestAttemptMs);
    const patienceMs = Math.min(waitMs + usual * 2 ** Math.min(this.#silences >> 1, 8), leftMs);
    return this.cluster.transport.send({ method, origin, path, headers, body, patienceMs, leftMs, signal });
  }

  #note(miss: Miss, region: Region, url: string): void {
    this.#misses++;
    if (miss.silent) this.#silences++;
    if (miss.mayBeApplied) this.#mayBeApplied = true;
    this.#asked.push(region);
    if (miss.fromNode) this.#answering.push(region);
    if (miss.fromNode || !this.#cause?.fromNode) this.#cause = miss;
    if (miss.error instanceof errors.WrongClusterError) this.#strangers.push(url);
    if (miss.error.code === "fenced") region.avoid();
    else if (miss.error.code === "unavailable" || !miss.fromNode) region.leave(url, miss.silent ? 2 : 1);
  }

  #nextRegion(miss: Miss, region: Region): Region {
    const other = this.cluster.other(region);
    if (other === undefined || this.pinned || miss.error.code === "overloaded") return region;
    if (other.avoided && !region.avoided && performance.now() < other.nextProbe) return region;
    const otherIsBetter = (region.avoided && !other.avoided) || (miss.silent && this.#answering.includes(other));
    const wholeRegion = miss.fromNode && miss.error.code !== "unavailable";
    return wholeRegion || otherIsBetter || this.#misses % strikesToAvoid === 0 ? other : region;
  }

  /** A credential made during a cut is known in one region only, so the far one's refusal proves little. */
  #mayAppeal(answer: Answer): boolean {
    const { local } = this.cluster;
    if (this.pinned || answer.via === local || !(answer.error instanceof errors.UnauthenticatedError)) return false;
    return this.#answering.includes(local) || !this.#asked.includes(local);
  }

  /** The pause is a fifth of the call's age: a short fault costs little, and a long one is asked less often. */
  #pauseOrGiveUp({ error, fromNode }: Miss): number {
    const now = performance.now();
    let ms = Math.min(Math.max((now - this.#started) / 5, shortestPauseMs), longestPauseMs);
    if (error.code === "overloaded") {
      ms = longestPauseMs; // as its Retry-After says
    } else if (this.#misses <= 2 * strikesToAvoid && !fromNode) {
      ms = shortestPauseMs; // Its age says only how long some nodes kept it, and there are others.
    }
    ms *= 0.5 + Math.random();
    const last = this.#outcomeUnknown ? Math.min(this.#lastRetry, this.#started + keyProtectsMs) : this.#lastRetry;
    const allStrangers = this.cluster.regions.every((r) => r.urls.every((url) => this.#strangers.includes(url)));
    if (allStrangers || error instanceof errors.TooLargeError || now + ms > last) {
      throw this.#mark(error);
    }
    return ms;
  }

  get #outcomeUnknown(): boolean {
    return this.#mayBeApplied && this.request.idempotencyKey !== undefined;
  }

  #mark(error: errors.HomeportError): errors.HomeportError {
    error.outcomeUnknown = this.#outcomeUnknown;
    error.idempotencyKey = this.request.idempotencyKey;
    if (error.outcomeUnknown) error.message += " (the write may have been applied)";
    return error;
  }
}

/** Sleeps, or throws the signal's own reason. */
export async function pause(ms: number, signal: AbortSignal | undefined): Promise<void> {
  await sleep(ms, undefined, { signal }).catch(() => signal?.throwIfAborted());
}

const classes = new Map(Object.values(errors).map((kind) => [kind.code, kind]));

/** A code of a later release gives the base class. */
function fromProblem(problem: api.Problem): errors.HomeportError {
  return new (classes.get(problem.code) ?? errors.HomeportError)(problem.detail, { problem });
}

/** Judges silence, or an answer that is not in the cluster's name, such as a proxy's. */
function unanswered(url: string, reply: Reply | NoReply): Miss {
  if (reply instanceof NoReply) {
    const error = new (reply.untrusted ? errors.WrongClusterError : errors.UnavailableError)(`${url}: ${reply.reason}`);
    return { error, mayBeApplied: reply.sent, silent: reply.silent };
  }
  const said = `${url} answers ${reply.status} ${reply.body.slice(0, 300).trim()}`;
  if (reply.status >= 500 || [408, 429].includes(reply.status)) {
    return { error: new errors.UnavailableError(said), mayBeApplied: true };
  }
  if ([413, 414, 431].includes(reply.status)) return { error: new errors.TooLargeError(said) };
  const error = new errors.WrongClusterError(`${said}; it is no node of this cluster, or of a release before 0.4.0`);
  return { error, mayBeApplied: reply.status < 400 };
}
