// Requests to the node that served the page.

import { parseAnswer } from './documents.js';
import { redraw } from './dom.js';
import { session, signOut } from './session.js';

// Longer than a node takes to give up on a question or an order. A filtered page may scan a whole list.
const patienceMs = { question: 6_000, order: 20_000, page: 120_000 };

/** A refusal as the API words it, or the lack of any answer. */
class Problem extends Error {
  constructor({ code, detail, outcome }, unconfirmed) {
    super(detail[0].toUpperCase() + detail.slice(1) + '.');
    Object.assign(this, { code, detail, unconfirmed, uncertain: outcome === 'unknown' });
  }
}

async function request(kind, path, body, parse = parseAnswer) {
  const method = body ? 'POST' : 'GET';
  const outcome = kind === 'order' ? 'unknown' : undefined;
  const { token } = session;
  let response, text;
  try {
    const signal = AbortSignal.timeout(patienceMs[kind]);
    response = await fetch(`/v1/${path}`, { method, body, signal, cache: 'no-store', headers: { Authorization: `Bearer ${token}` } });
    text = await response.text();
  } catch {
    throw new Problem({ detail: 'this node did not answer', outcome });
  }
  const unconfirmed = response.headers.has('Homeport-Unconfirmed');
  if (response.ok) return { unconfirmed, ...parse(text) };
  const ours = response.headers.get('Content-Type') === 'application/problem+json';
  const refusal = ours ? JSON.parse(text) : { detail: `the answer was HTTP ${response.status}`, outcome };
  const problem = new Problem(refusal, unconfirmed);
  if (problem.code === 'unauthenticated' && token && token === session.token) signOut(problem.message);
  throw problem;
}

/** Spells a query, without its empty parameters. */
export function query(parameters) {
  const given = Object.entries(parameters).filter(([, value]) => value);
  return given.length ? `?${new URLSearchParams(given)}` : '';
}

export const get = (path, parameters = {}) => request('question', path + query(parameters));
export const post = (path, body, parse) => request('order', path, JSON.stringify(body ?? {}), parse);

/** Has the node judge what each region answered, by the rules of `homeport status`. */
export const verdictOn = answers => request('question', 'verdict', JSON.stringify(answers));

// The page's policy allows only the addresses that the node knew when it served the page, so these are read once.
const farURLs = fetch('/console/far.json', { cache: 'no-store' }).then(response => response.json()).catch(() => []);

/**
 * Asks nodes of the other region for its status, past the link. It gives undefined if none answers soon, and throws
 * if those that answer refuse.
 */
export async function farStatus(region) {
  const headers = { Authorization: `Bearer ${session.token}` };
  const ask = async url => {
    const response = await fetch(`${url}/v1/status`, { signal: AbortSignal.timeout(2000), cache: 'no-store', headers });
    const answer = await response.json();
    if (!response.ok) throw new Problem(answer);
    if (answer.region !== region) throw new Error('the address is now another region’s');
    return answer;
  };
  // A token that came over TLS does not go on without it.
  const urls = (await farURLs).filter(url => url.startsWith(location.protocol));
  try {
    return await Promise.any(urls.map(ask));
  } catch ({ errors }) {
    const refusal = errors.find(error => error instanceof Problem);
    if (refusal) throw refusal;
    return undefined;
  }
}

/** Gets the next page of a list that is not empty, or else its last. */
export async function getPage(path, parameters, parse) {
  for (let { cursor } = parameters; ;) {
    const page = await request('page', path + query({ ...parameters, cursor }), undefined, parse);
    if (page.items.length > 0 || !page.next) return page;
    cursor = page.next;
  }
}

/**
 * An answer that is kept: the last `value`, the time it came `at`, and the `problem` if the last try
 * failed. With everyMs it is asked for again, one request at a time, until the signal ends it.
 * everyMs may be a function of the last value. `settled` is called after each try.
 */
export function watch(ask, { everyMs, signal, settled } = {}) {
  const kept = {
    /** The value, unless it may be out of date. */
    get fresh() { return this.problem ? undefined : this.value; },
    async refresh() {
      try {
        Object.assign(kept, { value: await ask(), at: Date.now(), problem: null });
      } catch (problem) {
        kept.problem = problem;
      }
      settled?.();
      redraw();
    },
  };
  const pause = () => new Promise(resolve => setTimeout(resolve, everyMs?.call ? everyMs(kept.value) : everyMs));
  /** Settles with the first try. */
  kept.first = kept.refresh();
  (async () => {
    await Promise.all([kept.first, pause()]);
    while (everyMs && !signal.aborted) await Promise.all([kept.refresh(), pause()]);
  })();
  return kept;
}
