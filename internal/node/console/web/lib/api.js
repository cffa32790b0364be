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
    Object.assign(this, { code, unconfirmed, uncertain: outcome === 'unknown' });
  }
}

async function request(kind, path, body, parse = parseAnswer) {
  const [method, outcome] = kind === 'order' ? ['POST', 'unknown'] : ['GET'];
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
export const post = (path, body, parse) => request('order', path, JSON.stringify(body), parse);

/** Asks nodes of the other region for its status, past the link. It gives undefined if none answers soon. */
export function statusAt(urls) {
  const options = { signal: AbortSignal.timeout(2000), cache: 'no-store', headers: { Authorization: `Bearer ${session.token}` } };
  const ask = async url => {
    const response = await fetch(`${url}/v1/status`, options);
    return response.ok ? response.json() : Promise.reject(response.status);
  };
  // A token that came over TLS does not go on without it.
  return Promise.any(urls.filter(url => url.startsWith(location.protocol)).map(ask)).catch(() => undefined);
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
 */
export function watch(ask, { everyMs, signal } = {}) {
  const kept = {
    /** The value, unless it may be out of date. */
    get fresh() { return this.problem ? undefined : this.value; },
    async refresh() {
      try {
        Object.assign(kept, { value: await ask(), at: Date.now(), problem: null });
      } catch (problem) {
        kept.problem = problem;
      }
      redraw();
    },
  };
  (async () => {
    do {
      await Promise.all([kept.refresh(), new Promise(resolve => setTimeout(resolve, everyMs))]);
    } while (everyMs && !signal.aborted);
  })();
  return kept;
}
