// Sends one HTTP request, and says whether a node may have received it if no answer comes.
//
// Invariants:
//
// - No request queues here: each gets a connection of its own. The lanes bound how many there are.
// - Nothing waits beyond the request's deadline.
// - A node is silent once no byte has moved for the request's patience.

import { type Dispatcher, Pool } from "undici";
import { Alarm } from "./alarm.js";
import { connector } from "./connector.js";
import { ClosedError } from "./errors.js";

export interface Send {
  method: string;
  origin: string;
  path: string;
  headers: Record<string, string>;
  body: Buffer | null;
  /** How long the node may be silent. */
  patienceMs: number;
  deadline: number;
  signal: AbortSignal | undefined;
  /** The transport sets this before the first byte leaves, so it holds however the request ends. */
  sent?: boolean;
}

export interface Reply {
  status: number;
  headers: Record<string, string | undefined>;
  body: string;
}

export class NoReply {
  constructor(
    readonly reason: string,
    /** The time ran out, and nothing was refused. */
    readonly silent: boolean,
    /** What listens there has no certificate of the cluster's. */
    readonly untrusted = false,
  ) {}
}

const healthPatienceMs = 1000;
const slowestLineBytesPerMs = 100;
const chunkBytes = 128 << 10;

/** The connections of a client and all its sessions. */
export class Transport {
  readonly #pools = new Map<string, Pool>();
  #closed = false;

  constructor(private readonly ca: Buffer | undefined) {}

  get closed(): boolean {
    return this.#closed;
  }

  /** Rejects only if the caller has aborted, or the client is closed. */
  send(send: Send): Promise<Reply | NoReply> {
    return new Promise((resolve, reject) => {
      if (this.#closed) throw new ClosedError("the client is closed");
      const exchange = new Exchange(this, send, resolve, reject);
      this.#pool(send.origin).dispatch(exchange.request(), exchange);
    });
  }

  /** Reports whether a node answers a path with 200 in time. */
  async probe(origin: string, path: string, patienceMs: number, signal: AbortSignal | undefined): Promise<boolean> {
    const deadline = performance.now() + patienceMs;
    const reply = await this.send({
      method: "GET",
      origin,
      path,
      headers: {},
      body: null,
      patienceMs,
      deadline,
      signal,
    });
    return !(reply instanceof NoReply) && reply.status === 200;
  }

  /** Ends the requests that are under way. Each that waits for a turn then ends too. */
  async close(): Promise<void> {
    this.#closed = true;
    await Promise.all([...this.#pools.values()].map((pool) => pool.destroy()));
  }

  #pool(origin: string): Pool {
    let pool = this.#pools.get(origin);
    if (!pool) {
      pool = new Pool(origin, { connect: connector(this.ca), headersTimeout: 0, bodyTimeout: 0 });
      this.#pools.set(origin, pool);
    }
    return pool;
  }
}

/** One request under way. Once it has been given up it is never written, even if its connection then opens. */
class Exchange implements Dispatcher.DispatchHandler {
  #controller: Dispatcher.DispatchController | undefined;
  #alarm: Alarm;
  #ended = false;
  #movedAt = 0;
  #status = 0;
  #headers: Reply["headers"] = {};
  readonly #chunks: Buffer[] = [];

  constructor(
    private readonly transport: Transport,
    private readonly send: Send,
    private readonly resolve: (outcome: Reply | NoReply) => void,
    private readonly reject: (reason: unknown) => void,
  ) {
    this.#alarm = this.#newAlarm();
  }

  request(): Dispatcher.DispatchOptions {
    const { method, origin, path, headers, body } = this.send;
    if (body === null || body.length <= chunkBytes) return { method, origin, path, headers, body };
    // undici takes any iterable, though its types do not say so.
    const chunks = this.#chunksOf(body) as unknown as Buffer;
    return { method, origin, path, headers: { ...headers, "content-length": String(body.length) }, body: chunks };
  }

  onRequestStart(controller: Dispatcher.DispatchController): void {
    this.#controller = controller;
    if (this.#ended || performance.now() >= this.send.deadline) {
      controller.abort(new Error("no connection before the deadline"));
      return;
    }
    this.send.sent = true;
    this.#moved();
  }

  onResponseStart(_: unknown, status: number, headers: object): void {
    this.#status = status;
    this.#headers = headers as Reply["headers"];
    this.#moved();
  }

  onResponseData(_: unknown, chunk: Buffer): void {
    this.#chunks.push(chunk);
    this.#moved();
  }

  onResponseEnd(): void {
    this.#end();
    this.resolve({ status: this.#status, headers: this.#headers, body: Buffer.concat(this.#chunks).toString() });
  }

  onResponseError(_: unknown, error: NodeJS.ErrnoException): void {
    this.#end();
    const silent = error.code === "UND_ERR_CONNECT_TIMEOUT";
    const untrusted = /CERT|LEAF_SIGNATURE/.test(String(error.code));
    if (this.transport.closed) this.reject(new ClosedError("the client is closed"));
    else this.resolve(new NoReply(error.message || String(error.code), silent, untrusted));
  }

  /** undici asks for each chunk once the kernel has taken the one before. */
  *#chunksOf(body: Buffer): Generator<Buffer> {
    for (let at = 0; at < body.length; at += chunkBytes) {
      yield body.subarray(at, at + chunkBytes);
      this.#moved();
    }
  }

  #moved(): void {
    this.#movedAt = performance.now();
    this.#alarm.moment = this.#patientUntil();
  }

  #patientUntil(): number {
    return Math.min(performance.now() + this.send.patienceMs, this.send.deadline);
  }

  #newAlarm(): Alarm {
    return new Alarm(this.#patientUntil(), this.send.signal, this.#onSilence, this.#fail);
  }

  readonly #onSilence = (): void => {
    this.#mayGoOn()
      .then((goOn) => {
        if (this.#ended) return;
        if (goOn) {
          this.#alarm = this.#newAlarm();
          return;
        }
        this.resolve(new NoReply(this.send.sent ? "no answer in time" : "no connection in time", true));
        this.#giveUp();
      })
      .catch(this.#fail);
  };

  /**
   * Whether a quiet request is still on its way. A large body may be leaving buffers, such as the kernel's, for a node
   * that is alive. The connector has limits of its own.
   */
  async #mayGoOn(): Promise<boolean> {
    const { origin, body, deadline, signal, sent } = this.send;
    const now = performance.now();
    if (now >= deadline) return false;
    if (!sent) return true;
    if ((body?.length ?? 0) < (now - this.#movedAt) * slowestLineBytesPerMs) return false;
    const health = await this.transport.probe(origin, "/healthz", Math.min(healthPatienceMs, deadline - now), signal);
    return this.#movedAt > now || health;
  }

  readonly #fail = (reason: unknown): void => {
    this.reject(reason);
    this.#giveUp();
  };

  #giveUp(): void {
    this.#end();
    this.#controller?.abort(new Error("given up"));
  }

  #end(): void {
    this.#ended = true;
    this.#alarm.stop();
  }
}
