// What is known of both regions. Each is asked through this node and on its own timer, so neither waits for the other.
// What this node cannot say, the browser asks of other nodes, as `homeport status` does.

import { get, verdictOn, watch } from './api.js';
import { redraw } from './dom.js';
import { statusFromPeers, verdictFromPeers } from './peers.js';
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
  /** Why this node's own status is not the one shown, if it is not. */
  problem;
  #judging = false;

  constructor(signal) {
    const judge = () => signal.aborted || this.#judge();
    this.near = new Side(false, () => this.#askNear(), signal, judge);
    this.far = new Side(true, () => this.#askFar(), signal, judge);
    watch(async () => {
      const caller = session.caller ?? await get('whoami');
      if (!signal.aborted) session.caller = caller;
    }, { everyMs: 1000, signal });
  }

  async #askNear() {
    let own, problem;
    try {
      own = await get('status');
    } catch (failure) {
      problem = failure;
    }
    // A node that is cut from the rest of its region cannot tell that from their death.
    const doubtful = !own || (own.state === 'fenced' && own.nodes_silent.length > 0);
    const second = doubtful && session.token
      && await statusFromPeers({ region: this.here, relayed: true }).catch(() => undefined);
    const cutOff = own && second && second.state !== 'fenced' && second.nodes_silent.length > 0;
    this.problem = cutOff ? new Error('This node may be cut off from the rest of its region.') : problem;
    if (own) return cutOff ? second : own;
    if (second) return second;
    throw problem;
  }

  async #askFar() {
    try {
      return await get('status', { far: true });
    } catch (problem) {
      await this.near.status.first;
      const status = session.token
        && await statusFromPeers({ far: true, region: this.there, relayed: Boolean(this.problem) });
      if (!status) throw problem;
      return status;
    }
  }

  /** A region's refusal is something to judge. This node's silence is not. */
  get #canJudge() {
    const { fresh, problem } = this.near.status;
    return Boolean(fresh ? this.far.answer : problem?.code && this.far.status.fresh);
  }

  // One request at a time, so that no verdict replaces a later one.
  async #judge() {
    if (!this.#canJudge) this.verdict = {};
    if (this.#judging || !this.#canJudge) return;
    this.#judging = true;
    const answers = { [this.here]: this.near.answer, [this.there]: this.far.answer };
    const verdict = await (this.problem ? Promise.reject(this.problem) : verdictOn(answers))
      .catch(problem => verdictFromPeers(answers).catch(() => Promise.reject(problem)))
      .then(value => ({ value }), problem => ({ problem }));
    this.verdict = this.#canJudge ? verdict : {};
    this.#judging = false;
    redraw();
  }

  /** This region's last status. Pages are shown only once there is one. */
  get status() { return this.near.status.value; }
  /** The regions' names are undefined until either has given a status. */
  get here() { return this.status?.region ?? (this.far.status.value && other(this.far.status.value.region)); }
  get there() { return this.here && other(this.here); }

  side(region) { return region === this.here ? this.near : this.far; }

  /** A region's state. This node's silence says nothing of either region, and only the link shows one to be cut off. */
  stateOf(region) {
    const near = this.near.status.fresh;
    return this.side(region).status.fresh?.state ?? (near && !near.link.up ? 'unreachable' : 'unknown');
  }

  /** Whether this region is known to have all that the other wrote until a moment ago. */
  get upToDate() {
    const { state, deposed, link } = this.near.status.fresh ?? {};
    if (this.problem) return false; // The status is another node's, and the pages are this one's.
    return state === 'serving' && (deposed === this.there || (link.up && link.lag_seconds < steadyLagSeconds));
  }

  /** How many tenants a region owns, by its own count or else by the other's. It is undefined if neither answers. */
  owned(region) {
    if (this.verdict.value?.taken_over === region) return 0;
    const [own, theirs] = [region, other(region)].map(each => this.side(each).status.fresh);
    return own?.tenants_owned ?? (theirs && theirs.tenants - theirs.tenants_owned);
  }

  /** Seconds until what a region had to send at a sample has arrived: Infinity if it is not gaining. */
  drainSeconds(region, sample) {
    const { lag } = this.side(other(region)).samples.findLast(({ at }) => Math.abs(at - sample.at) < 1500) ?? {};
    if (sample.backlog === 0 || lag < steadyLagSeconds) return 0;
    if (sample.gain === undefined) return undefined;
    return sample.gain > 0 ? sample.backlog / sample.gain : Infinity;
  }

  /** A node of the region that had a part in its present status, other than the one that served this page. */
  anotherNode(region) {
    const { status: { fresh }, nodes: { value: nodes = [] } } = this.side(region);
    if (fresh?.inReach) {
      const http = fresh.inReach;
      return nodes.find(node => node.http === http) ?? { name: `${region} (${new URL(http).host})`, http };
    }
    const heard = new Set(fresh?.traffic.map(each => each.node));
    return nodes.find(({ name, http }) => heard.has(name) && /^https?:/.test(http) && http !== location.origin);
  }
}
