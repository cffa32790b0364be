// The client's methods.

import { randomUUID } from "node:crypto";
import { pause } from "./alarm.js";
import type * as api from "./api.js";
import {
  ConflictError,
  HomeportError,
  InvalidError,
  NotFoundError,
  UnavailableError,
  UnconfirmedError,
} from "./errors.js";
import { decode, encode } from "./json.js";
import * as o from "./options.js";
import { bounded, checkOp, checkOptions, header, type Parameters, positive, query, segment } from "./request.js";
import type { Page, ResultOf, ResultsOf, Saved, StoredRecord } from "./results.js";
import { type Answer, type Cluster, passing, type Request } from "./routing.js";
import { connect, type FileSettings, readClusterFile, type Settings } from "./settings.js";
import { cutOff, readAfter, Tokens, withToken } from "./tokens.js";

const pageItems = 1000;
const feedWaitMs = 5000;
const pollPauseMs = 250;
// So for this long a new index may be missing from a read.
const oldestReadMs = 3000;

/** Make one for a process. It connects when it is first used. */
export class Client {
  readonly #cluster: Cluster;
  readonly #timeoutMs: number;
  readonly #ownsConnections: boolean;
  #tokens = new Tokens();

  /** Given another client, it is a new session of that one. */
  constructor(settings: Settings | Client) {
    const isSession = settings instanceof Client;
    this.#timeoutMs = isSession ? settings.#timeoutMs : positive(settings.timeoutMs ?? 30_000);
    this.#cluster = isSession ? settings.#cluster : connect(settings);
    this.#ownsConnections = !isSession;
  }

  /** Makes a client for the nodes, the token and the authority that a `cluster.json` names. */
  static fromClusterFile(path: string, settings: FileSettings = {}): Client {
    return new Client(readClusterFile(path, settings));
  }

  /**
   * Returns a client that shares this one's connections, and has tokens of its own: those of `exportSession`, or none.
   * Making one costs next to nothing, and it need not be closed.
   */
  session(exported?: string): Client {
    const session = new Client(this);
    if (exported) session.#tokens = Tokens.restore(exported);
    return session;
  }

  /** Returns the tokens of this session's writes, as text that fits a cookie. */
  exportSession(): string {
    return this.#tokens.export();
  }

  /** Closes the connections, and ends any calls with ClosedError. On a session this does nothing. */
  async close(): Promise<void> {
    if (this.#ownsConnections) await this.#cluster.transport.close();
  }

  // Tenants.

  /** Creates a tenant, and returns once it can be written. It is safe to repeat. */
  async createTenant(name: string, options: o.CreateTenantOptions): Promise<api.Tenant> {
    if (typeof options !== "object") throw new InvalidError('give the tenant\'s home, as in { home: "east" }');
    checkOptions(options, o.createTenantOptions);
    const answer = await this.#write(
      "PUT",
      tenantPath(name),
      { home: options.home, indexes: options.indexes },
      options,
    );
    const tenant = body<api.Tenant>(answer);
    const token = answer.reply.headers["homeport-token"];
    if (token) this.#tokens.remember(name, { epoch: tenant.epoch, seq: 0, span: "", token });
    return tenant;
  }

  /** Returns a tenant's owner, epoch and size. */
  async tenant(name: string, options: o.ReadOptions = {}): Promise<api.Tenant> {
    checkOptions(options, o.readOptions);
    return body(await this.#read(name, this.#request("GET", tenantPath(name), options), options));
  }

  /** Yields the tenants that a region owns, or all of them. */
  async *tenants(options: o.TenantsOptions = {}): AsyncGenerator<api.Tenant, void> {
    checkOptions(options, o.tenantsOptions);
    for (let cursor: string | null = ""; cursor !== null;) {
      const page: api.ListTenantsResponse = await this.#view("/v1/tenants", { owner: options.owner, cursor }, options);
      yield* page.items;
      cursor = page.next;
    }
  }

  // Writes.

  /** Saves a JSON document. */
  async put(tenant: string, key: string, value: unknown, options: o.RecordOptions = {}): Promise<Saved> {
    checkOptions(options, o.recordOptions);
    if (options.if !== undefined) return this.#commit(tenant, [guarded({ put: key, value }, options)], options);
    // A PUT costs the node less than a commit, but takes no `if`.
    const conditions = {
      ...(options.ifMatch !== undefined && { "if-match": header("ifMatch", options.ifMatch) }),
      ...(options.ifAbsent && { "if-none-match": "*" }),
    };
    return this.#saved(tenant, await this.#write("PUT", recordPath(tenant, key), value, options, conditions));
  }

  /** Applies a JSON Merge Patch to a record that exists. */
  async merge(tenant: string, key: string, patch: unknown, options: o.RecordOptions = {}): Promise<Saved> {
    checkOptions(options, o.recordOptions);
    return this.#commit(tenant, [guarded({ merge: key, value: patch }, options)], options);
  }

  /** Adds to the integer at a JSON Pointer. The sum is `results[0].value`. */
  async add(
    tenant: string,
    key: string,
    path: string,
    by: number | bigint,
    options: o.AddOptions = {},
  ): Promise<Saved<[ResultOf<{ add: string }>]>> {
    checkOptions(options, o.addOptions);
    const { min, max } = options;
    const op = { add: key, path, by, ...(min !== undefined && { min }), ...(max !== undefined && { max }) };
    return this.#commit(tenant, [guarded(op, options)], options);
  }

  /** Removes a record, whether or not it exists. */
  async delete(tenant: string, key: string, options: o.RecordOptions = {}): Promise<Saved> {
    checkOptions(options, o.recordOptions);
    return this.#commit(tenant, [guarded({ delete: key }, options)], options);
  }

  /** Takes the next number of a sequence. To number a record as it is written, put a `next` in its commit. */
  async next(tenant: string, sequence: string, options: o.WriteOptions = {}): Promise<number> {
    checkOptions(options, o.writeOptions);
    return (await this.#commit(tenant, [{ next: sequence }], options)).results[0].value;
  }

  /** Applies all the operations or none. */
  async commit<const Ops extends readonly api.Op[]>(
    tenant: string,
    ops: Ops & o.WellSpelt<Ops[number]>,
    options: o.CommitOptions = {},
  ): Promise<Saved<ResultsOf<Ops>>> {
    checkOptions(options, o.commitOptions);
    if (!Array.isArray(ops)) throw new InvalidError("ops must be a list of operations");
    return this.#commit<Ops>(tenant, ops, options);
  }

  // Reads.

  /** Returns a record, or throws NotFoundError. */
  async get<T = unknown>(tenant: string, key: string, options: o.GetOptions = {}): Promise<StoredRecord<T>> {
    checkOptions(options, o.getOptions);
    const request = this.#request("GET", recordPath(tenant, key) + query({ latest: options.latest }), options);
    const answer = await this.#read(tenant, request, options);
    const { etag = "", "homeport-token": token = "" } = answer.reply.headers;
    return { key, value: body(answer), etag, token, unconfirmed: answer.unconfirmed };
  }

  /** Returns up to 1,000 records in the order asked, all as of one write. One that does not exist is undefined. */
  async getMany<T = unknown>(
    tenant: string,
    keys: readonly string[],
    options: o.GetOptions = {},
  ): Promise<(StoredRecord<T> | undefined)[]> {
    checkOptions(options, o.getOptions);
    const path = `${tenantPath(tenant)}/reads${query({ latest: options.latest })}`;
    const answer = await this.#read(tenant, this.#request("POST", path, options, { keys }), options);
    const { items, token } = body<api.GetManyResponse>(answer);
    return items.map((item) => (item.absent ? undefined : record(item, token, answer)));
  }

  /** Returns one page of records in key order. Pass the same options with each cursor. */
  async page<T = unknown>(tenant: string, options: o.RangeOptions & o.PageOptions = {}): Promise<Page<T>> {
    checkOptions(options, [...o.rangeOptions, ...o.pageOptions]);
    return this.#onePage(keyRange(tenant, options), options);
  }

  /** Yields records in key order. Each page shows no less than the one before; with `snapshot`, just the same. */
  records<T = unknown>(tenant: string, options: o.RangeOptions = {}): AsyncGenerator<StoredRecord<T>, void> {
    checkOptions(options, o.rangeOptions);
    return this.#allPages(keyRange(tenant, options), options);
  }

  // Indexes.

  /** Defines an index, and returns while it may still be building. It is safe to repeat. */
  async putIndex(
    tenant: string,
    name: string,
    definition: api.IndexDefinition,
    options: o.KeyedOptions = {},
  ): Promise<api.Index> {
    checkOptions(options, o.keyedOptions);
    const answer = await this.#write("PUT", indexPath(tenant, name), definition, options);
    this.#tokens.rememberChange(tenant, answer);
    return body(answer);
  }

  /** Removes an index, whether or not it exists. */
  async deleteIndex(tenant: string, name: string, options: o.KeyedOptions = {}): Promise<void> {
    checkOptions(options, o.keyedOptions);
    this.#tokens.rememberChange(tenant, await this.#write("DELETE", indexPath(tenant, name), {}, options));
  }

  /** Returns a tenant's indexes, with the state of each. */
  async indexes(tenant: string, options: o.ReadOptions = {}): Promise<api.Index[]> {
    return (await this.tenant(tenant, options)).indexes ?? [];
  }

  /** Returns once an index is ready. Throws ConflictError if it has failed, or is still building at the deadline. */
  async waitForIndex(tenant: string, name: string, options: o.CallOptions = {}): Promise<api.Index> {
    checkOptions(options, o.callOptions);
    const began = performance.now();
    const deadline = began + this.#timeout(options);
    for (;;) {
      const timeoutMs = Math.max(deadline - performance.now(), pollPauseMs);
      const index = (await this.indexes(tenant, { ...options, timeoutMs })).find((found) => found.name === name);
      const now = performance.now();
      if (index?.state === "ready") return index;
      if (index?.state === "failed")
        throw new ConflictError(`the index ${name} has failed: ${index.detail}; see ${index.keys}`);
      if (!index && now > Math.min(deadline, began + oldestReadMs))
        throw new NotFoundError(`there is no index ${name}`);
      if (now > deadline) throw new ConflictError(`the index ${name} is still building`);
      await pause(Math.min(10 + (now - began) / 5, pollPauseMs), options.signal);
    }
  }

  /** Yields records in the order of an index. Without `snapshot`, one that changes may come twice, or not at all. */
  query<T = unknown>(
    tenant: string,
    index: string,
    options: o.QueryOptions = {},
  ): AsyncGenerator<StoredRecord<T>, void> {
    checkOptions(options, o.queryOptions);
    return this.#allPages(indexRange(tenant, index, options), options);
  }

  /** Returns one page of a query. Pass the same options with each cursor. */
  async queryPage<T = unknown>(
    tenant: string,
    index: string,
    options: o.QueryOptions & o.PageOptions = {},
  ): Promise<Page<T>> {
    checkOptions(options, [...o.queryOptions, ...o.pageOptions]);
    return this.#onePage(indexRange(tenant, index, options), options);
  }

  // The ledger.

  /**
   * Yields the ledger's items. More may be on their way until the deposed region has rejoined, so without `complete`
   * an empty ledger proves nothing.
   */
  async *stranded(options: o.StrandedOptions = {}): AsyncGenerator<api.StrandedWrite, void> {
    checkOptions(options, o.strandedOptions);
    const { tenant, state, kind } = options;
    for (let cursor: string | null = ""; cursor !== null;) {
      const parameters = { tenant, state, kind, cursor };
      const deadline = performance.now() + this.#timeout(options);
      let page: api.ListStrandedResponse = await this.#view("/v1/stranded", parameters, options);
      while (options.complete && !page.complete) {
        const timeoutMs = deadline - performance.now() - pollPauseMs;
        if (timeoutMs < pollPauseMs) {
          throw new UnavailableError("the ledger is not complete until the deposed region has rejoined");
        }
        await pause(pollPauseMs, options.signal);
        page = await this.#view("/v1/stranded", parameters, { ...options, timeoutMs });
      }
      yield* page.items;
      cursor = page.next;
    }
  }

  /** Makes a stranded write again, once. One with a conflict throws PreconditionFailedError, unless forced. */
  async replay(id: string, options: o.ReplayOptions = {}): Promise<api.StrandedWrite> {
    checkOptions(options, o.replayOptions);
    const asked = { force: options.force, if_current: options.ifCurrent };
    const answer = await this.#write("POST", `/v1/stranded/${segment("an id", id)}/replay`, asked, options);
    const item = body<api.StrandedWrite>(answer);
    if (item.made) this.#tokens.remember(item.tenant, item.made);
    return item;
  }

  /** Closes a stranded write without making it. */
  async discard(id: string, options: o.CallOptions = {}): Promise<api.StrandedWrite> {
    checkOptions(options, o.callOptions);
    return body(await this.#write("POST", `/v1/stranded/${segment("an id", id)}/discard`, {}, options));
  }

  // The feed.

  /**
   * Yields the pages of the change feed. Apply a page's items in order, and store its `next` with their effects.
   * It outlasts any outage. While no region that holds its lease answers, pages say `unconfirmed`.
   */
  async *changes(options: o.ChangesOptions = {}): AsyncGenerator<api.ChangesResponse, void> {
    checkOptions(options, o.changesOptions);
    const { tenant, follow = true, gap, signal } = options;
    const waitMs = follow ? feedWaitMs : 0;
    const partition = options.partition?.join("/");
    const fixed = { tenant, partition, gap, wait: follow && `${waitMs}ms`, limit: pageItems };
    let fruitlessMs = 0; // spent on pages since the last item
    for (let { cursor } = options; ;) {
      const began = performance.now();
      const place = options.fromNow && !cursor ? { from: "now" } : { cursor };
      const request = this.#request("GET", `/v1/changes${query({ ...fixed, ...place })}`, options);
      request.waitMs = waitMs;
      request.polls = follow;
      request.timeoutMs += waitMs;
      const answer = await this.#cluster.call(request).catch((error) => {
        if (!(follow && error instanceof HomeportError && passing.has(error.code))) throw error;
      });
      if (!answer) {
        await pause(pollPauseMs, signal);
        continue;
      }
      const page = body<api.ChangesResponse>(accepted(answer, { acceptUnconfirmed: follow }));
      fruitlessMs = page.items.length > 0 ? 0 : fruitlessMs + performance.now() - began;
      yield page;
      if (page.caught_up && !follow) return;
      if (page.items.length === 0 && !page.caught_up && page.next === cursor) {
        await pause(pollPauseMs, signal);
        fruitlessMs += pollPauseMs;
      }
      if (!follow && fruitlessMs >= this.#timeout(options)) {
        throw new UnavailableError("the feed has neither given an item nor caught up in time, as in a cut");
      }
      cursor = page.next;
    }
  }

  // What they share.

  #timeout({ timeoutMs }: o.CallOptions): number {
    return timeoutMs === undefined ? this.#timeoutMs : positive(timeoutMs);
  }

  #request(method: string, path: string, options: o.GetOptions & o.WriteOptions, content?: unknown): Request {
    return {
      method,
      path,
      headers: method === "GET" ? {} : { "content-type": "application/json" },
      body: method === "GET" ? null : bounded(encode(content)),
      timeoutMs: this.#timeout(options),
      waitMs: 0,
      polls: false,
      far: Boolean(options.latest || options.durability),
      idempotencyKey: undefined,
      signal: options.signal,
    };
  }

  async #write(method: string, path: string, content: unknown, options: o.WriteOptions, headers = {}): Promise<Answer> {
    const request = this.#request(method, path, options, content);
    Object.assign(request.headers, headers);
    request.idempotencyKey = options.idempotencyKey ?? randomUUID();
    request.headers["idempotency-key"] = header("idempotencyKey", request.idempotencyKey);
    if (options.durability != null) request.headers["homeport-durability"] = header("durability", options.durability);
    if (options.epoch !== undefined) request.headers["homeport-epoch"] = header("epoch", String(options.epoch));
    const answer = await this.#cluster.call(request);
    if (answer.error) throw answer.error;
    return answer;
  }

  async #commit<const Ops extends readonly api.Op[]>(
    tenant: string,
    ops: Ops,
    options: o.CommitOptions,
  ): Promise<Saved<ResultsOf<Ops>>> {
    for (const op of ops) checkOp(op);
    const content = { ops, resolves: options.resolves };
    const answer = await this.#write("POST", `${tenantPath(tenant)}/commits`, content, options);
    return this.#saved(tenant, answer) as Saved<ResultsOf<Ops>>;
  }

  #saved(tenant: string, answer: Answer): Saved {
    const made = body<api.CommitResponse>(answer);
    this.#tokens.remember(tenant, made);
    return {
      token: made.token,
      etag: made.etag ?? "",
      epoch: made.epoch,
      seq: made.seq,
      results: made.results ?? [{}],
    };
  }

  async #read(tenant: string, request: Request, options: o.ReadOptions): Promise<Answer> {
    const answer =
      options.after == null
        ? await readAfter(this.#cluster, this.#tokens, tenant, request)
        : await this.#cluster.call(withToken(request, options.after, request.timeoutMs));
    return accepted(answer, options);
  }

  /** Returns a page of a list that takes no token. */
  async #view<T>(path: string, parameters: Parameters, options: o.ViewOptions): Promise<T> {
    const request = this.#request("GET", path + query({ ...parameters, limit: pageItems }), options);
    return body(accepted(await this.#cluster.call(request), options));
  }

  #listRequest({ path, bounds }: Listing, options: o.ListOptions & o.PageOptions): Request {
    const { reverse, latest, snapshot, limit, cursor } = options;
    return this.#request("GET", path + query({ ...bounds, reverse, latest, snapshot, limit, cursor }), options);
  }

  async #onePage<T>(listing: Listing, options: o.ListOptions & o.PageOptions): Promise<Page<T>> {
    const request = this.#listRequest(listing, options);
    // A snapshot is as of its first page, whatever the session has written since.
    if (options.snapshot && options.cursor) return pageOf(accepted(await this.#cluster.call(request), options));
    return pageOf(await this.#read(listing.tenant, request, options));
  }

  async *#allPages<T>(listing: Listing, options: o.ListOptions): AsyncGenerator<StoredRecord<T>, void> {
    let shown = this.#tokens.of(listing.tenant);
    let page = await this.#onePage<T>(listing, { ...options, limit: pageItems });
    yield* page.items;
    while (page.next !== null) {
      const request = this.#listRequest(listing, { ...options, limit: pageItems, cursor: page.next });
      const written = this.#tokens.of(listing.tenant);
      const floor = { epoch: page.epoch, seq: page.seq, span: "", token: page.token };
      const answer = options.snapshot
        ? await this.#cluster.call(request)
        : await readAfter(this.#cluster, this.#tokens, listing.tenant, request, floor, shown);
      shown = written;
      page = pageOf(accepted(answer, options));
      yield* page.items;
    }
  }
}

/** Which of a tenant's records a list is of. */
interface Listing {
  tenant: string;
  path: string;
  bounds: Parameters;
}

function keyRange(tenant: string, { prefix, start, end }: o.RangeOptions): Listing {
  return { tenant, path: `${tenantPath(tenant)}/records`, bounds: { prefix, start, end } };
}

function indexRange(tenant: string, index: string, { eq, start, end }: o.QueryOptions): Listing {
  // JSON would make it null, and so find other records.
  if (eq?.includes(undefined)) throw new InvalidError("a value of eq is undefined");
  const json = (value: unknown) => (value == null ? undefined : encode(value));
  const bounds = { eq: json(eq), start: json(start), end: json(end) };
  return { tenant, path: `${indexPath(tenant, index)}/records`, bounds };
}

function indexPath(tenant: string, name: string): string {
  return `${tenantPath(tenant)}/indexes/${segment("an index's name", name)}`;
}

function tenantPath(name: string): string {
  return `/v1/tenants/${segment("a tenant's name", name)}`;
}

function recordPath(tenant: string, key: string): string {
  return `${tenantPath(tenant)}/records/${segment("a key", key)}`;
}

function guarded<Op extends api.Op>(op: Op, options: o.RecordOptions): Op {
  return {
    ...op,
    ...(options.ifMatch !== undefined && { if_match: options.ifMatch }),
    ...(options.ifAbsent && { if_none_match: "*" }),
    ...(options.if !== undefined && { if: options.if }),
  };
}

function body<T>(answer: Answer): T {
  return decode(answer.reply.body) as T;
}

function record<T>(item: api.RecordItem, token: string, { unconfirmed }: Answer): StoredRecord<T> {
  return { key: item.key, value: item.value as T, etag: item.etag ?? "", token, unconfirmed };
}

function pageOf<T>(answer: Answer): Page<T> {
  const { items, next, token, epoch, seq } = body<api.ListResponse>(answer);
  const records = items.map((item) => record<T>(item, token, answer));
  return { items: records, next, token, epoch, seq, unconfirmed: answer.unconfirmed };
}

/** Returns a read's answer, or throws its refusal. An unconfirmed `not_found` must not pass for a true one. */
function accepted(answer: Answer, options: o.ViewOptions): Answer {
  let { error } = answer;
  if (answer.unconfirmed && !cutOff(answer) && !options.acceptUnconfirmed) {
    const detail = `${answer.answerer} may have been taken over, and no other region has answered`;
    error = new UnconfirmedError(detail, error && { cause: error });
    error.requestId = answer.reply.headers["homeport-request-id"];
  }
  if (error === undefined) return answer;
  error.unconfirmed = answer.unconfirmed;
  throw error;
}
