// Sends one HTTP request, and says whether a node may have received it if no answer comes.

import { Agent, type Dispatcher } from "undici";

export interface Send {
  method: string;
  origin: string;
  path: string;
  headers: Record<string, string>;
  body: Buffer | null;
  /** How long the node may be silent. */
  patienceMs: number;
  /** The time until the call's deadline, which bounds any wait for a connection too. */
  leftMs: number;
  signal: AbortSignal | undefined;
}

export interface Reply {
  status: number;
  headers: Record<string, string | undefined>;
  body: string;
}

export class NoReply {
  constructor(
    readonly reason: string,
    /** The node may have received the request. */
    readonly sent: boolean,
    /** The time ran out, and nothing was refused. */
    readonly silent: boolean,
    /** What listens there has no certificate of the cluster's. */
    readonly untrusted = false,
  ) {}
}

const connectTimeoutMs = 2000;
const connectionsPerNode = 128;
const longestTimerMs = 2 ** 31 - 1;

export class Transport {
  readonly #agent: Agent;

  constructor(ca: Buffer | undefined) {
    const connect = { timeout: connectTimeoutMs, ...(ca && { ca }) };
    this.#agent = new Agent({ connect, connections: connectionsPerNode, headersTimeout: 0, bodyTimeout: 0 });
  }

  /** Rejects only if the caller has aborted, or the client is closed. */
  send(send: Send): Promise<Reply | NoReply> {
    return new Promise((resolve, reject) => {
      send.signal?.throwIfAborted();
      if (this.#agent.destroyed) throw new Error("the client is closed");
      const { method, origin, path, headers, body } = send;
      this.#agent.dispatch({ method, origin, path, headers, body }, new Exchange(send, resolve, reject));
    });
  }

  close(): Promise<void> {
    return this.#agent.destroy();
  }
}

/** One request under way. Once it has been given up it is never written, even if a connection comes free. */
class Exchange implements Dispatcher.DispatchHandler {
  #controller: Dispatcher.DispatchController | undefined;
  #timer: NodeJS.Timeout;
  #ended = false;
  #status = 0;
  #headers: Reply["headers"] = {};
  readonly #chunks: Buffer[] = [];
  readonly #deadline: number;

  constructor(
    private readonly send: Send,
    private readonly resolve: (outcome: Reply | NoReply) => void,
    private readonly reject: (reason: unknown) => void,
  ) {
    this.#deadline = performance.now() + send.leftMs;
    this.#timer = setTimeout(this.#onTimer, Math.min(send.patienceMs, longestTimerMs));
    send.signal?.addEventListener("abort", this.#onAbort);
  }

  onRequestStart(controller: Dispatcher.DispatchController): void {
    this.#controller = controller;
    if (this.#ended) controller.abort(new Error("given up"));
    else this.#beMorePatient();
  }

  onResponseStart(_: unknown, status: number, headers: object): void {
    this.#status = status;
    this.#headers = headers as Reply["headers"];
  }

  onResponseData(_: unknown, chunk: Buffer): void {
    if (this.#chunks.push(chunk) > 1) this.#beMorePatient();
  }

  onResponseEnd(): void {
    this.#end();
    this.resolve({ status: this.#status, headers: this.#headers, body: Buffer.concat(this.#chunks).toString() });
  }

  onResponseError(_: unknown, error: NodeJS.ErrnoException): void {
    this.#end();
    const silent = error.code === "UND_ERR_CONNECT_TIMEOUT";
    const untrusted = /CERT|LEAF_SIGNATURE/.test(String(error.code));
    this.resolve(new NoReply(error.message || String(error.code), this.#controller !== undefined, silent, untrusted));
  }

  /** Restarts the timer, but never beyond the deadline. */
  #beMorePatient(): void {
    const left = this.#deadline - performance.now();
    if (left >= this.send.patienceMs) this.#timer.refresh();
    else this.#setTimer(left);
  }

  #setTimer(ms: number): void {
    clearTimeout(this.#timer);
    this.#timer = setTimeout(this.#onTimer, Math.max(Math.min(ms, longestTimerMs), 0));
  }

  readonly #onTimer = (): void => {
    const sent = this.#controller !== undefined;
    const left = this.#deadline - performance.now();
    if (!sent && left > 1) {
      this.#setTimer(Math.min(left, this.send.patienceMs)); // It is queued behind the client's other calls.
      return;
    }
    this.resolve(new NoReply(sent ? "no answer in time" : "no connection in time", sent, true));
    this.#giveUp();
  };

  readonly #onAbort = (): void => {
    this.reject(this.send.signal?.reason);
    this.#giveUp();
  };

  #giveUp(): void {
    this.#end();
    this.#controller?.abort(new Error("given up"));
  }

  #end(): void {
    this.#ended = true;
    clearTimeout(this.#timer);
    this.send.signal?.removeEventListener("abort", this.#onAbort);
  }
}
