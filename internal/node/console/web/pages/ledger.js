// The ledger, tenant by tenant and a page at a time.

import { getPage, post, query, watchWhileEmpty } from '../lib/api.js';
import { parseLedger } from '../lib/documents.js';
import { h, redraw } from '../lib/dom.js';
import { moment, plural, title } from '../lib/format.js';
import { badge, empty, filter, heading, orderButton, pager, search, shown, tenantLink, trouble } from '../lib/parts.js';
import { key, prose } from '../lib/words.js';
import { comparison } from './comparison.js';
import { discard, discardAll, force } from './decisions.js';
import { cautions, isCreation, labelOf, obstacle, originOf, prospect } from './items.js';
import { replayAll } from './summary.js';

const states = { open: 'Open', replayed: 'Replayed', discarded: 'Discarded', superseded: 'Superseded', any: 'All' };

const list = (tenant, state, cursor, limit) => getPage('stranded', { tenant, kind: 'any', state: state !== 'any' && state, cursor, limit }, parseLedger);

async function readAgain({ tenant, id }) {
  const page = await list(tenant, 'any', id, 1).catch(() => null); // An id serves as a cursor.
  return page?.items.find(item => item.id === id);
}

/** An answer leaves out the members that are not set, so none of the old ones is kept. */
function update(item, fresh) {
  for (const name of Object.keys(item)) delete item[name];
  Object.assign(item, fresh);
}

export function ledger({ cluster, parameters: { tenant = '', state = 'open', cursor }, signal }) {
  const page = watchWhileEmpty(() => list(tenant, state, cursor, 25), signal);
  const onPage = id => page.value.items.find(item => item.id === id);

  /** A decided item stays where it is, and its decided neighbours learn what its records now hold. */
  function learn(decided) {
    const current = new Map(decided.current_omitted ? [] : decided.ops?.map(op => [op.key, op.current]));
    const changed = op => current.has(op.key) && current.get(op.key) !== op.current;
    for (const item of page.value.items.filter(each => each.tenant === decided.tenant)) {
      if (item.id === decided.id) update(item, decided);
      if (decided.problem || item.current_omitted || item.state === 'open') continue;
      item.ops = item.ops.map(op => (changed(op) ? { ...op, current: current.get(op.key) } : op));
    }
    redraw();
    return decided;
  }
  /** Whether a neighbour conflicts after a decision is for the cluster to say. A doubt about one is kept. */
  async function judgeAgain(name) {
    const items = page.value.items.filter(each => each.tenant === name && each.state === 'open');
    const again = items.length ? await list(name, 'open', items[0].id, items.length).catch(() => null) : null;
    for (const fresh of again?.items ?? []) {
      const item = onPage(fresh.id);
      if (item?.state === 'open' && !item.problem?.uncertain) update(item, fresh);
    }
    redraw();
  }
  /**
   * Returns the item as it stands after a decision. One that failed may have taken effect, or have met other records
   * than the page shows. So the item is read again, and has the `problem` and what was `tried`.
   */
  async function send(item, how, body) {
    try {
      return await post(`stranded/${item.id}/${how}`, body, parseLedger);
    } catch (problem) {
      return { ...await readAgain(item) ?? onPage(item.id) ?? item, problem, tried: how };
    }
  }
  const decideOneOfMany = (item, how) => send(item, how).then(learn);
  async function decide(item, how, body) {
    const decided = await send(item, how, body);
    await judgeAgain(item.tenant);
    return learn(decided);
  }

  // The notice outlasts its cause, since the page is not read again by itself.
  let outOfStep;
  const mayBeOld = read => {
    if (!cluster.upToDate) outOfStep = read;
    return outOfStep === read && read.items.length > 0 && h('p.notice.warn', { role: 'status' },
      `“Current” may be old: this page may lack what ${title(cluster.there)} has written or decided. `,
      cluster.upToDate ? 'Refresh it.' : 'The overview shows why.');
  };
  const group = ([name, items]) => h('section.stranded-group', { key: name },
    h('header', h('h2', tenantLink(name)), items.some(item => item.state === 'open') && h('.actions',
      orderButton('button.quiet', { onclick: () => replayAll(name, page.refresh) }, 'Replay all…'),
      orderButton('button.quiet', { onclick: () => discardAll(name, items, decideOneOfMany, judgeAgain) }, 'Discard all…'))),
    items.map((item, i) => stranded(item, items.slice(0, i), decide)));
  const none = cursor ? 'No more after the page before.' : 'No such stranded writes.';
  const groups = ({ items, next, complete }) => [
    !complete && h('p.notice.warn', { role: 'status' }, incomplete(cluster.status)),
    items.length ? [...Map.groupBy(items, item => item.tenant)].map(group) : complete && h('.panel', empty(none)),
    pager('#/ledger', { tenant, state }, cursor, next),
  ];
  return () => [
    heading('Ledger', `Writes that a takeover undid before they had left their region. ${awaiting(cluster.status)}`,
      h('a.button', { href: '#/ledger/summary' }, 'By tenant'),
      h('button', { onclick: page.refresh }, 'Refresh')),
    h('.toolbar',
      search('Only one tenant, by its whole name', tenant, name => { location.hash = `#/ledger${query({ tenant: name, state })}`; }),
      filter('#/ledger', { tenant, state }, 'state', states)),
    page.value && mayBeOld(page.value),
    shown(page, groups),
  ];
}

function awaiting({ stranded_open: writes, creations_open: creations, stranded_complete: complete }) {
  const open = writes + creations;
  if (!complete && open === 0) return 'How many await a decision is not yet known.';
  return `${complete ? '' : 'At least '}${plural(open, 'awaits', 'await')} a decision.`;
}

function incomplete({ deposed, stranded_complete: complete }) {
  if (complete) return 'This page was read before the ledger was complete. Refresh it.';
  return deposed ? `The ledger is not complete: what ${title(deposed)} stranded is not known until it has rejoined.` : 'The ledger may not be complete. The overview shows what is wrong.';
}

function advice(item, earlier) {
  if (item.state === 'open') return prose(obstacle(item) ?? prospect(item, earlier));
  if (item.state === 'superseded') return 'Its client retried it, or a commit took its place.';
  return `By ${item.resolved_by ?? 'the cluster'}, ${moment(item.resolved_unix_ms)}.`;
}

function choices(item, decide) {
  if (item.problem?.uncertain && item.tried === 'discard') {
    return orderButton('button', { onclick: () => decide(item, 'discard') }, 'Repeat the discard');
  }
  const replay = item.conflict
    ? orderButton('button', { onclick: () => force(item, decide) }, 'Replay anyway…')
    : orderButton('button.primary', { onclick: () => decide(item, 'replay', {}) }, 'Replay');
  return item.state === 'open' && [
    orderButton('button', { onclick: () => discard(item, decide) }, 'Discard…'),
    !obstacle(item) && replay,
  ];
}

function records(item) {
  if (isCreation(item)) return null;
  if (item.emptied) return h('p.aside', 'Its documents were erased, a day or more after it was closed.');
  return comparison(item);
}

function stranded(item, earlier, decide) {
  const open = item.state === 'open';
  const inDoubt = open && item.problem?.uncertain;
  return h('article.panel.stranded', { key: item.id },
    h('header',
      h('div',
        h('.actions', h('h3', labelOf(item)), badge(inDoubt ? 'unknown' : item.state),
          h('span', { class: open && item.conflict && 'warn', role: 'status' }, !inDoubt && advice(item, earlier))),
        h('p.aside', originOf(item),
          item.idempotency_key && [' · idempotency key ', h('span.name', key(item.idempotency_key))])),
      h('.actions', choices(item, decide))),
    trouble(item.problem),
    open && cautions(item).map(text => h('p.notice.warn', text)),
    records(item));
}
