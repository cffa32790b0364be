// Requests to the node that served the page.

import { redraw } from './dom.js';
import { session, signOut } from './session.js';

// A little longer than a node takes to give up: on a question, and on an order.
const patienceMs = { GET: 6_000, POST: 20_000 };

/** A refusal as the API words it, or the lack of any answer. */
class Problem extends Error {
  constructor({ code, detail, outcome }) {
    super(detail[0].toUpperCase() + detail.slice(1) + '.');
    Object.assign(this, { code, uncertain: outcome === 'unknown' });
  }
}

async function request(method, path, body, parse) {
  const { token } = session;
  let response, text;
  try {
    const signal = AbortSignal.timeout(patienceMs[method]);
    response = await fetch(`/v1/${path}`, { method, body, signal, cache: 'no-store', headers: { Authorization: `Bearer ${token}` } });
    text = await response.text();
  } catch {
    throw new Problem({ detail: 'this node did not answer', outcome: method === 'POST' && 'unknown' });
  }
  if (response.ok) return parse(text);
  const ours = response.headers.get('Content-Type') === 'application/problem+json';
  const problem = new Problem(ours ? JSON.parse(text) : { detail: `the answer was HTTP ${response.status}`, outcome: method === 'POST' && 'unknown' });
  if (['unauthenticated', 'forbidden'].includes(problem.code) && token === session.token) signOut(problem.message);
  throw problem;
}

/** Spells a query, without its empty parameters. */
export function query(parameters) {
  const given = Object.entries(parameters).filter(([, value]) => value);
  return given.length ? `?${new URLSearchParams(given)}` : '';
}

export const get = (path, parameters = {}, parse = JSON.parse) => request('GET', path + query(parameters), undefined, parse);
export const post = (path, body, parse = JSON.parse) => request('POST', path, JSON.stringify(body), parse);

/** Fills a page of a list, from as many short ones as it takes. */
export async function getPage(path, parameters, parse) {
  const page = await get(path, parameters, parse);
  while (page.next && page.items.length === 0) Object.assign(page, await get(path, { ...parameters, cursor: page.next }, parse));
  return page;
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
