// Ends a wait at a moment, or when its caller aborts.

const longestTimerMs = 2 ** 31 - 1;

/** The waits of each signal, which share one listener. With one each, thousands would be slow and draw a warning. */
const waitsOf = new WeakMap<AbortSignal, Set<() => void>>();

function waits(signal: AbortSignal): Set<() => void> {
  const known = waitsOf.get(signal);
  if (known) return known;
  const all = new Set<() => void>();
  waitsOf.set(signal, all);
  return all;
}

function abortWaits(this: AbortSignal): void {
  for (const abort of waits(this)) abort();
}

/** Calls one of its two functions, once, unless it is stopped first. It throws if the signal has already aborted. */
export class Alarm {
  #timer: NodeJS.Timeout;
  #stopped = false;

  constructor(
    /** By `performance.now()`. It may be moved later at no cost. */
    public moment: number,
    private readonly signal: AbortSignal | undefined,
    private readonly onTime: () => void,
    private readonly onAbort: (reason: unknown) => void,
  ) {
    if (signal) {
      signal.throwIfAborted();
      if (waits(signal).add(this.#abort).size === 1) signal.addEventListener("abort", abortWaits);
    }
    this.#timer = this.#set();
  }

  /** Returns whether it was still running. */
  stop(): boolean {
    if (this.#stopped) return false;
    this.#stopped = true;
    clearTimeout(this.#timer);
    if (this.signal) {
      const all = waits(this.signal);
      all.delete(this.#abort);
      if (all.size === 0) this.signal.removeEventListener("abort", abortWaits);
    }
    return true;
  }

  #set(): NodeJS.Timeout {
    const ms = Math.min(Math.max(Math.ceil(this.moment - performance.now()), 1), longestTimerMs);
    return setTimeout(this.#ring, ms);
  }

  /** Node reads its sockets before an immediate, so a stall of this process is not taken for a node's silence. */
  readonly #ring = (): void => {
    const due = performance.now() >= this.moment;
    setImmediate(() => {
      if (this.#stopped) return;
      if (!due || performance.now() < this.moment) this.#timer = this.#set();
      else if (this.stop()) this.onTime();
    });
  };

  readonly #abort = (): void => {
    if (this.stop()) this.onAbort(this.signal?.reason);
  };
}

/** Sleeps, or throws the signal's own reason. */
export function pause(ms: number, signal: AbortSignal | undefined): Promise<void> {
  return new Promise((resolve, reject) => new Alarm(performance.now() + ms, signal, resolve, reject));
}
