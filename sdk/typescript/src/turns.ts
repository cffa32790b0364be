// Bounds the requests that are under way, and so the sockets, however many calls are made at once.

import { Alarm } from "./alarm.js";

const turnsPerLane = 128;

/** Gives out turns in the order asked for. Requests that a fault may hold for long have a lane to themselves. */
export class Lane {
  #free = turnsPerLane;
  /** A queue in two halves, since a long array is slow to shift. Each returns false if it has stopped waiting. */
  #arriving: (() => boolean)[] = [];
  #leaving: (() => boolean)[] = [];

  /** Takes a turn, if one is free. */
  tryEnter(): boolean {
    if (this.#free === 0) return false;
    this.#free--;
    return true;
  }

  /** Waits for a turn, once `tryEnter` has failed. It gives false at the deadline, and rejects if the caller aborts. */
  enter(deadline: number, signal: AbortSignal | undefined): Promise<boolean> {
    return new Promise((resolve, reject) => {
      const alarm = new Alarm(deadline, signal, () => resolve(false), reject);
      this.#arriving.push(() => {
        const waiting = alarm.stop();
        if (waiting) resolve(true);
        return waiting;
      });
    });
  }

  /** Passes a turn on. */
  leave(): void {
    for (let offer = this.#next(); offer; offer = this.#next()) {
      if (offer()) return;
    }
    this.#free++;
  }

  #next(): (() => boolean) | undefined {
    if (this.#leaving.length === 0 && this.#arriving.length > 0) {
      this.#leaving = this.#arriving.reverse();
      this.#arriving = [];
    }
    return this.#leaving.pop();
  }
}
