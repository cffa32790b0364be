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
// - A call chooses its node only once it has a turn to send, so none waits for a node that the client has left.
// - An unconfirmed answer is returned only after the other region has been asked, or has just been found silent.
// - A region that cannot reach an owner is not at fault. The owner is asked whether it is ready, even if it is avoided.

import { pause } from "./alarm.js";
import type * as api from "./api.js";
import * as errors from "./errors.js";
import { decode } from "./json.js";
import { NoReply, type Reply, type Send, type Transport } from "./transport.js";
import { Lane } from "./turns.js";

/** The refusals that a retry may end. */
export const passing = new Set(["unavailable", "overloaded", "fenced", "owner_unreachable", "not_caught_up"]);
// These may be true of one node, in a region that is sound.
const thisNodeOnly = new Set(["not_caught_up", "overloaded"]);
const needsOtherRegion = new Set(["owner_unreachable", "not_caught_up"]);

// For a node's answer, beyond any wait that was asked for. It doubles after every second silence.
const readPatienceMs = 2000;
const writePatienceMs = 3000;
const probePatienceMs = 500;
const probeGapMs = 5000;
const silenceRememberedMs = 30_000;
const shortestPauseMs = 4;
const longestPauseMs = 1000;
const shortestAttemptMs = 20;
const lastChanceMs = 250;
// An idempotency key may expire after an hour, and a retry would then write again.
const keyProtectsMs = 55 * 60_000;
const strikesToAvoid = 3;
const strikesForSilence = 2;

export interface Request {
  method: string;
  path: string;
  headers: Record<string, string>;
  body: Buffer | null;
  timeoutMs: number;
  /** How long a sound node may hold the request. */
  waitMs: number;
  /** It is a long poll, which takes no turn. There are only as many as the program has followers of the feed. */
  polls: boolean;
  /** It asks the node to wait for the other region. */
  far: boolean;
  /** Every write has one, and no read. */
  idempotencyKey: string | undefined;
  signal: AbortSignal | undefined;
}

/** What a request has in common with those that a cut treats alike: its tenant, and whether it writes or waits. */
function kindOf({ path, idempotencyKey, waitMs, far }: Request): string {
  return [...path.split(/[/?]/, 4), idempotencyKey !== undefined, waitMs, far].join();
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
  silent?: boolean;
}

/** A region's addresses, and how it has fared. */
export class Region {
  avoided = false;
  nextProbe = 0;
  /** No node has answered since one was found silent. */
  silent = false;
  /** The last is for the requests that a cut would hold. */
  readonly lanes = { reads: new Lane(), writes: new Lane(), far: new Lane() };
  /** It has been asked whether it is ready since it was last trusted. */
  probed = false;
  url: string;
  #trustedAt = -Infinity;
  #strikes = 0;
  readonly #silentAt = new Map<string, number>();
  /** The start of the oldest request that its caller gave up on at this node. */
  #unansweredSince: number | undefined;

  constructor(
    readonly name: string,
    readonly urls: readonly string[],
    first: number,
  ) {
    this.url = urls[first] as string;
  }

  /**
   * Moves on from a node that has failed. Of many calls that failed there together, only the first counts.
   * A node that was lately silent comes last, and a refusal that earns no strike is no reason to go back to one.
   */
  leave(url: string, strikes: number, silent = false): void {
    const now = performance.now();
    if (silent) this.#silentAt.set(url, now);
    this.silent ||= silent;
    if (url !== this.url) return;
    const at = this.urls.indexOf(url);
    const others = [...this.urls.slice(at + 1), ...this.urls.slice(0, at)];
    const heard = others.find((other) => now > (this.#silentAt.get(other) ?? -Infinity) + silenceRememberedMs);
    const choice = heard ?? (strikes > 0 ? others[0] : undefined);
    if (choice !== undefined) {
      this.url = choice;
      this.#unansweredSince = undefined;
    }
    this.#strikes += strikes;
    if (strikes > 0 && this.#strikes >= strikesToAvoid) this.avoid();
  }

  /** Notes an attempt that had no answer. A lone address that has served others since only held it, as in a cut. */
  findSilent(url: string, began: number): void {
    if (this.urls.length > 1 || this.#trustedAt < began) this.leave(url, strikesForSilence, true);
  }

  /** Notes that a node has answered, if only to refuse. */
  hear(url: string): void {
    this.#silentAt.delete(url);
    this.silent = false;
    if (url === this.url) this.#unansweredSince = undefined;
  }

  /** Notes that a caller gave up on an answer. Callers with less patience than the client also find a silence. */
  abandon(url: string, due: number): void {
    if (url !== this.url) return;
    this.#unansweredSince = Math.min(this.#unansweredSince ?? due, due);
    if (performance.now() > this.#unansweredSince + readPatienceMs) {
      this.#unansweredSince = undefined;
      this.leave(url, strikesForSilence, true);
    }
  }

  avoid(): void {
    this.avoided = true;
    this.nextProbe = performance.now() + probeGapMs;
  }

  /** Whether it is avoided, but for so long that one call should see if it is back. */
  get due(): boolean {
    return this.avoided && performance.now() >= this.nextProbe;
  }

  /** Returns whether it is due, and if so puts the next probe off, so that no other call waits for this answer. */
  claimProbe(): boolean {
    const { due } = this;
    if (due) this.avoid();
    return due;
  }

  trust(): void {
    this.avoided = false;
    this.probed = false;
    this.#trustedAt = performance.now();
    this.#strikes = 0;
  }
}

/** What a client and all its sessions know of the nodes. */
export class Cluster {
  readonly regions: readonly Region[];
  readonly local: Region;
  /** The kinds of request that were last refused for want of the other region. */
  readonly cutOff = new Set<string>();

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

  /** Whether a region is avoided, and the other is not. */
  isWorse(region: Region): boolean {
    return region.avoided && this.regions.some((other) => !other.avoided);
  }

  /** Returns a node's last word, or throws why there is none. However a write ends, its error has any doubt. */
  async call(request: Request, onlyVia?: Region): Promise<Answer> {
    const call = new Call(this, request, onlyVia !== undefined);
    try {
      const answer = await call.insist(onlyVia ?? (this.local.avoided ? await this.#detour(request) : this.local));
      if (answer.error) call.mark(answer.error);
      const doubtful = answer.unconfirmed && request.idempotencyKey === undefined && onlyVia === undefined;
      return doubtful ? await call.secondOpinion(answer) : answer;
    } catch (error) {
      throw call.mark(error);
    }
  }

  /** Chooses the first region of a call while the local one is avoided. */
  async #detour({ timeoutMs, signal }: Request): Promise<Region> {
    const { local } = this;
    const other = this.other(local);
    if (other?.claimProbe()) return other;
    if (other === undefined || other.avoided) return local;
    if (local.claimProbe()) await this.probe(local, timeoutMs, signal);
    return local.avoided ? other : local;
  }

  /** Trusts an avoided region again if it says that it is ready. */
  async probe(region: Region, timeoutMs: number, signal: AbortSignal | undefined): Promise<void> {
    region.probed = true;
    const origin = region.url;
    if (await this.transport.probe(origin, "/readyz", Math.min(probePatienceMs, timeoutMs / 2), signal)) region.trust();
    else region.leave(origin, 1);
  }
}

/** One request, through all its attempts. */
class Call {
  readonly #started = performance.now();
  // The monotonic clock stands still while a machine sleeps.
  readonly #startedOn = Date.now();
  #deadline: number;
  /** A retry that the deadline cut short would only turn a plain refusal into an unknown outcome. */
  #lastRetry: number;
  #mayBeApplied = false;
  #far: boolean;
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
    this.#far = request.far || (cluster.cutOff.size > 0 && cluster.cutOff.has(kindOf(request)));
  }

  async insist(first: Region): Promise<Answer> {
    for (let region = first; ;) {
      const outcome = await this.#attemptInTurn(region);
      if (outcome === undefined) {
        if (performance.now() >= this.#lastRetry) {
          const crowded = "the client had so many calls under way that this one was never sent";
          throw this.#cause?.error ?? new errors.UnavailableError(crowded);
        }
        region = this.cluster.other(region) ?? region;
        continue;
      }
      if (!(outcome instanceof Answer)) {
        if (outcome.error.code === "owner_unreachable") await this.#lookForOwner(this.cluster.other(region));
        await this.#pauseOrGiveUp();
        region = this.#nextRegion(outcome, region); // only now, lest a call that gives up use up a probe
      } else if (outcome.error && this.#mayAppeal(outcome)) {
        this.#cause ??= { error: outcome.error };
        await this.#pauseOrGiveUp();
        region = this.cluster.local;
      } else {
        if (!outcome.unconfirmed) region.trust();
        if (this.#far) this.cluster.cutOff.delete(kindOf(this.request));
        return outcome;
      }
    }
  }

  /** Asks the other region for a confirmed answer, and falls back on the doubtful one. */
  async secondOpinion(doubtful: Answer): Promise<Answer> {
    doubtful.via.avoid();
    const other = this.cluster.other(doubtful.via);
    if (other === undefined || (other.silent && other.avoided && !other.claimProbe())) return doubtful;
    for (let i = 0; i < strikesToAvoid && performance.now() < this.#lastRetry; i++) {
      const outcome = await this.#attemptInTurn(other);
      if (outcome === undefined) break;
      if (outcome instanceof Answer) {
        if (outcome.unconfirmed || outcome.error instanceof errors.UnauthenticatedError) break;
        other.trust();
        return outcome;
      }
      if (outcome.fromNode && outcome.error.code !== "unavailable") break;
    }
    return doubtful;
  }

  /** Returns the error that tells the caller of a write its key, and whether it may have been applied. */
  mark(thrown: unknown): unknown {
    const { signal, idempotencyKey } = this.request;
    const aborted = signal?.aborted && thrown === signal.reason;
    if (aborted && !this.#mayBeApplied) return thrown;
    const error = aborted ? abortedBy(thrown) : thrown;
    if (!(error instanceof errors.HomeportError)) return error;
    error.outcomeUnknown = this.#mayBeApplied;
    error.idempotencyKey = idempotencyKey;
    if (error.outcomeUnknown) error.message += " (the write may have been applied)";
    return error;
  }

  /** Only the owner can serve the call, so it does not wait until that is due. One call asks for all. */
  async #lookForOwner(owner: Region | undefined): Promise<void> {
    const leftMs = this.#lastRetry - performance.now();
    if (owner?.avoided && !owner.probed && leftMs > 2 * shortestAttemptMs) {
      await this.cluster.probe(owner, leftMs, this.request.signal);
    }
  }

  /** Returns undefined, with nothing sent, if the turn comes too late or the client has left the region meanwhile. */
  async #attemptInTurn(region: Region): Promise<Answer | Miss | undefined> {
    const { cluster, request } = this;
    if (request.polls) return this.#attempt(region);
    const usual = request.idempotencyKey === undefined ? region.lanes.reads : region.lanes.writes;
    const lane = this.#far ? region.lanes.far : usual;
    const mayMove = !this.pinned && !cluster.isWorse(region);
    const waits = !lane.tryEnter();
    if (waits && !(await lane.enter(this.#lastRetry, request.signal))) return undefined;
    try {
      if (waits && (performance.now() >= this.#lastRetry || (mayMove && cluster.isWorse(region)))) return undefined;
      return await this.#attempt(region);
    } finally {
      lane.leave();
    }
  }

  async #attempt(region: Region): Promise<Answer | Miss> {
    const { url } = region;
    const began = performance.now();
    this.request.signal?.throwIfAborted();
    try {
      const outcome = await this.#ask(region, url);
      if (!(outcome instanceof Answer)) this.#note(outcome, region, url, began);
      return outcome;
    } catch (error) {
      region.abandon(url, began + this.request.waitMs);
      throw error;
    }
  }

  async #ask(region: Region, url: string): Promise<Answer | Miss> {
    const { cluster, request } = this;
    if (cluster.name === undefined) {
      const greeting = await cluster.transport.send(this.#send("GET", url, "/healthz", {}, null));
      const name = greeting instanceof NoReply ? undefined : greeting.headers["homeport-cluster"];
      if (!name) return unanswered(url, greeting);
      cluster.name ??= name;
    }
    const headers = { authorization: cluster.authorization, "homeport-cluster": cluster.name, ...request.headers };
    const send = this.#send(request.method, url, request.path, headers, request.body);
    let refused = false; // Only a refusal shows that a request which was sent has had no effect.
    try {
      const reply = await cluster.transport.send(send);
      if (reply instanceof NoReply || reply.headers["homeport-cluster"] !== cluster.name) {
        refused = !(reply instanceof NoReply) && reply.status >= 400 && !isPassing(reply);
        return unanswered(url, reply);
      }
      region.hear(url);
      if (reply.status < 300) {
        // If a proxy has garbled a write's answer, the error is thrown here, and has the doubt.
        if (request.idempotencyKey !== undefined && reply.body) decode(reply.body);
        return new Answer(reply, undefined, region);
      }
      const error = refusal(reply);
      if (error === undefined) return unanswered(url, reply);
      refused = error.problem?.outcome !== "unknown";
      return passing.has(error.code) ? { error, fromNode: true } : new Answer(reply, error, region);
    } finally {
      if (request.idempotencyKey !== undefined && send.sent && !refused) {
        this.#mayBeApplied = true;
        this.#deadline = Math.min(this.#deadline, this.#started + keyProtectsMs);
        this.#lastRetry = Math.min(this.#lastRetry, this.#deadline);
      }
    }
  }

  #send(method: string, origin: string, path: string, headers: Request["headers"], body: Buffer | null): Send {
    const { idempotencyKey, waitMs, signal } = this.request;
    const usual = idempotencyKey === undefined ? readPatienceMs : writePatienceMs;
    const patienceMs = waitMs + usual * 2 ** Math.min(this.#silences >> 1, 8);
    const deadline = Math.max(this.#deadline, performance.now() + shortestAttemptMs);
    return { method, origin, path, headers, body, patienceMs, deadline, signal, sent: false };
  }

  #note(miss: Miss, region: Region, url: string, began: number): void {
    this.#misses++;
    if (miss.silent) this.#silences++;
    this.#asked.push(region);
    if (miss.fromNode) this.#answering.push(region);
    if (miss.fromNode || !this.#cause?.fromNode) this.#cause = miss;
    if (miss.error instanceof errors.WrongClusterError) this.#strangers.push(url);
    const { code } = miss.error;
    if (needsOtherRegion.has(code)) {
      this.#far = true;
      this.cluster.cutOff.add(kindOf(this.request));
    }
    if (code === "fenced") region.avoid();
    else if (code === "owner_unreachable") region.trust();
    else if (miss.silent) region.findSilent(url, began);
    else if (code === "unavailable" || !miss.fromNode) region.leave(url, 1);
    else if (thisNodeOnly.has(code)) region.leave(url, 0);
  }

  #nextRegion(miss: Miss, region: Region): Region {
    const other = this.cluster.other(region);
    if (other === undefined || this.pinned || miss.error.code === "overloaded") return region;
    if (this.cluster.isWorse(other) && !other.due) return region;
    const otherMayServe = !other.avoided || other.due;
    const otherIsBetter = (region.avoided && otherMayServe) || (miss.silent && this.#answering.includes(other));
    const wholeRegion = miss.fromNode && miss.error.code !== "unavailable";
    if (!(wholeRegion || otherIsBetter || this.#misses % strikesToAvoid === 0)) return region;
    other.claimProbe();
    return other;
  }

  /** A credential made during a cut is known in one region only, so the far one's refusal proves little. */
  #mayAppeal(answer: Answer): boolean {
    const { local } = this.cluster;
    if (this.pinned || answer.via === local || !(answer.error instanceof errors.UnauthenticatedError)) return false;
    return this.#answering.includes(local) || !this.#asked.includes(local);
  }

  /** The pause is a fifth of the call's age: a short fault costs little, and a long one is asked less often. */
  async #pauseOrGiveUp(): Promise<void> {
    const { error, fromNode } = this.#cause as Miss;
    const now = performance.now();
    let ms = Math.min(Math.max((now - this.#started) / 5, shortestPauseMs), longestPauseMs);
    if (error.code === "overloaded") {
      ms = longestPauseMs; // as its Retry-After says
    } else if (this.#misses <= 2 * strikesToAvoid && !fromNode) {
      ms = shortestPauseMs; // Its age says only how long some nodes kept it, and there are others.
    }
    ms *= 0.5 + Math.random();
    const allStrangers = this.cluster.regions.every((r) => r.urls.every((url) => this.#strangers.includes(url)));
    if (allStrangers || error instanceof errors.TooLargeError || now + ms > this.#lastRetry) throw error;
    await pause(ms, this.request.signal);
    const slept = this.#mayBeApplied && Date.now() - this.#startedOn >= keyProtectsMs;
    if (slept || performance.now() >= this.#deadline) throw error; // The process was frozen.
  }
}

function abortedBy(reason: unknown): errors.AbortedError {
  const error = new errors.AbortedError(reason instanceof Error ? reason.message : "by its signal", { cause: reason });
  if (reason instanceof Error) error.name = reason.name;
  return error;
}

const classes = new Map(Object.values(errors).map((kind) => [kind.code, kind]));

/** Returns a node's refusal, or undefined if a proxy has put something else in its place. */
function refusal(reply: Reply): errors.HomeportError | undefined {
  let problem: api.Problem | null;
  try {
    problem = decode(reply.body) as api.Problem | null;
  } catch {
    return undefined;
  }
  if (typeof problem?.code !== "string") return undefined;
  // A code of a later release gives the base class.
  const error = new (classes.get(problem.code) ?? errors.HomeportError)(problem.detail, { problem });
  error.requestId = reply.headers["homeport-request-id"];
  return error;
}

function isPassing({ status }: Reply): boolean {
  return status >= 500 || status === 408 || status === 429;
}

/** Judges silence, or an answer that is not in the cluster's name, such as a proxy's. */
function unanswered(url: string, reply: Reply | NoReply): Miss {
  if (reply instanceof NoReply) {
    const error = new (reply.untrusted ? errors.WrongClusterError : errors.UnavailableError)(`${url}: ${reply.reason}`);
    return { error, silent: reply.silent };
  }
  const said = `${url} answers ${reply.status} ${reply.body.slice(0, 300).trim()}`;
  if (isPassing(reply)) return { error: new errors.UnavailableError(said) };
  if ([413, 414, 431].includes(reply.status)) return { error: new errors.TooLargeError(said) };
  return {
    error: new errors.WrongClusterError(`${said}; it is no node of this cluster, or of a release before 0.4.0`),
  };
}
