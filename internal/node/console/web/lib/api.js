// Requests to the node that served the page, and answers that are kept.

import { parseAnswer } from './documents.js';
import { redraw } from './dom.js';
import { sentence } from './format.js';
import { session, signOut } from './session.js';

// Longer than a node takes to give up on a question or an order. A filtered page may scan a whole list.
const patienceMs = { question: 6_000, order: 20_000, page: 120_000 };

/** A refusal as the API words it, or the lack of any answer. */
export class Problem extends Error {
  constructor({ code, detail, outcome }, unconfirmed) {
    super(`${sentence(detail)}.`);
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
 * With `until`, it is not asked for again by itself while that holds of the value.
 */
export function watch(ask, { everyMs, signal, settled, until } = {}) {
  let [asked, answered] = [0, 0];
  const kept = {
    /** The value, unless it may be out of date. */
    get fresh() { return this.problem ? undefined : this.value; },
    async refresh() {
      const turn = ++asked;
      const outcome = await ask().then(value => ({ value, at: Date.now(), problem: null }), problem => ({ problem }));
      if (turn < answered) return; // A later request has overtaken this one.
      answered = turn;
      Object.assign(kept, outcome);
      settled?.();
      redraw();
    },
  };
  const pause = () => new Promise(resolve => setTimeout(resolve, everyMs?.call ? everyMs(kept.value) : everyMs));
  /** Settles with the first try. */
  kept.first = kept.refresh();
  (async () => {
    await Promise.all([kept.first, pause()]);
    while (everyMs && !signal.aborted) await Promise.all([until?.(kept.value) || kept.refresh(), pause()]);
  })();
  return kept;
}

/**
 * A page of a list to decide on. Once it has items it is left alone, so that nothing moves under a hand that is about
 * to decide. While it has none it is read again.
 */
export const watchWhileEmpty = (ask, signal) =>
  watch(ask, { everyMs: 2000, signal, until: page => page?.items.length > 0 });
