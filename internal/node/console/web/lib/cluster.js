// What this node knows of both regions. The other region is asked through this node and on its own
// timer, so nothing here waits for it. In a cut the browser asks it for its status directly.

import { farStatus, get, verdictOn, watch } from './api.js';
import { redraw } from './dom.js';
import { session } from './session.js';

export const regions = ['east', 'west'];
export const other = region => (region === 'east' ? 'west' : 'east');

export const historySeconds = 600;
/** A link that lags by less is in step. */
export const steadyLagSeconds = 2;

/** A lag in seconds, or Infinity for the billion that stands for an unknown one. */
export const bound = seconds => (seconds < 1e9 ? seconds : Infinity);
const trendMs = 5000;

class Side {
  /** One for each status that came, oldest first. */
  samples = [];

  constructor(far, askForStatus, signal, settled) {
    this.far = far;
    this.status = watch(async () => this.#note(await askForStatus()), { everyMs: 1000, signal, settled });
    this.nodes = watch(async () => (await get('nodes', { far, limit: 1000 })).items, { everyMs: 3000, signal });
  }

  /** The latest sample, unless the region has stopped answering. */
  get now() { return this.status.fresh && this.samples.at(-1); }

  /** What to judge: the status without its long lists, or why there is none. It is undefined before the first try. */
  get answer() {
    const { value, problem } = this.status;
    if (problem) return problem.detail ?? problem.message;
    return value && { ...value, traffic: [], waits: [...new Map(value.waits.map(wait => [wait.code, wait])).values()] };
  }

  #note(status) {
    const at = Date.now();
    const earlier = this.samples.findLast(sample => sample.at <= at - trendMs) ?? this.samples[0];
    // A region with no traffic has no p99.
    const slowest = field => Math.max(0, ...status.traffic.map(node => node[field])) / 1000 || undefined;
    this.samples.push({
      at, lag: bound(status.link.lag_seconds), backlog: status.link.backlog_events,
      // Events a second by which the backlog shrinks, net of new writes.
      gain: earlier && (earlier.backlog - status.link.backlog_events) / (at - earlier.at) * 1000,
      writes: this.#rate(status, at, 'writes'), reads: this.#rate(status, at, 'reads'),
      writeP99: slowest('write_p99_ms'), readP99: slowest('read_p99_ms'),
    });
    while (this.samples[0].at < at - historySeconds * 1000) this.samples.shift();
    return status;
  }

  // Counters are compared node by node, or one that restarted or came back would look like a burst.
  #rate(status, at, counter) {
    if (!this.status.fresh) return undefined;
    const before = new Map(this.status.value.traffic.map(node => [node.node, node[counter]]));
    const added = status.traffic.reduce((sum, node) => sum + Math.max(0, node[counter] - (before.get(node.node) ?? Infinity)), 0);
    return added / (at - this.status.at) * 1000;
  }
}

export class Cluster {
  /** The node's judgement of the two statuses: its `value`, or the `problem` that kept it from giving one. */
  verdict = {};
  #judging = false;

  constructor(signal) {
    const judge = () => signal.aborted || this.#judge();
    this.near = new Side(false, () => get('status'), signal, judge);
    this.far = new Side(true, () => this.#askFar(), signal, judge);
    watch(async () => {
      const caller = session.caller ?? await get('whoami');
      if (!signal.aborted) session.caller = caller;
    }, { everyMs: 1000, signal });
  }

  async #askFar() {
    try {
      return await get('status', { far: true });
    } catch (problem) {
      await this.near.status.first;
      const status = this.status && await farStatus(this.there);
      if (!status) throw problem;
      return status;
    }
  }

  // One request at a time, so that no verdict replaces a later one.
  async #judge() {
    if (this.#judging || !this.near.status.fresh || !this.far.answer) return;
    this.#judging = true;
    const answers = { [this.here]: this.near.answer, [this.there]: this.far.answer };
    this.verdict = await verdictOn(answers).then(value => ({ value }), problem => ({ problem }));
    this.#judging = false;
    redraw();
  }

  /** This region's last status. Pages are shown only once there is one. */
  get status() { return this.near.status.value; }
  get here() { return this.status.region; }
  get there() { return other(this.here); }

  side(region) { return region === this.here ? this.near : this.far; }

  /** A region's state. This node's silence says nothing of either region, and only the link shows one to be cut off. */
  stateOf(region) {
    const near = this.near.status.fresh;
    return this.side(region).status.fresh?.state ?? (near && !near.link.up ? 'unreachable' : 'unknown');
  }

  /** Whether this region is known to have all that the other wrote until a moment ago. */
  get upToDate() {
    const { state, deposed, link } = this.status;
    return state === 'serving' && (deposed === this.there || (link.up && link.lag_seconds < steadyLagSeconds));
  }

  /** How many tenants a region owns, by its own count if it gives one. */
  owned(region) {
    if (this.verdict.value?.taken_over === region) return 0;
    const own = region === this.here ? this.status : this.far.status.fresh;
    return own?.tenants_owned ?? this.status.tenants - this.status.tenants_owned;
  }

  /** Seconds until what a region had to send at a sample has arrived: Infinity if it is not gaining. */
  drainSeconds(region, sample) {
    const { lag } = this.side(other(region)).samples.findLast(({ at }) => Math.abs(at - sample.at) < 1500) ?? {};
    if (sample.backlog === 0 || lag < steadyLagSeconds) return 0;
    if (sample.gain === undefined) return undefined;
    return sample.gain > 0 ? sample.backlog / sample.gain : Infinity;
  }

  /** A node of the region that was up when last heard of, other than the one that served this page. */
  anotherNode(region) {
    return this.side(region).nodes.value?.find(node => node.state === 'up' && /^https?:/.test(node.http) && node.http !== location.origin);
  }
}
