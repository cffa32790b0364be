// The ledger, tenant by tenant and a page at a time. It is read once, so that nothing moves under a
// hand that is about to decide.

import { getPage, post, query, watch } from '../lib/api.js';
import { confirm } from '../lib/dialog.js';
import { parseLedger } from '../lib/documents.js';
import { h, redraw } from '../lib/dom.js';
import { count, moment, plural, title } from '../lib/format.js';
import { badge, empty, filter, heading, pager, search, shown, tenantLink, trouble } from '../lib/parts.js';
import { comparison } from './comparison.js';
import { replayAll } from './summary.js';

const states = { open: 'Open', replayed: 'Replayed', discarded: 'Discarded', superseded: 'Superseded', any: 'All' };

const list = (tenant, state, cursor, limit) => getPage('stranded', { tenant, kind: 'any', state: state !== 'any' && state, cursor, limit }, parseLedger);
const resolve = (item, how, body) => post(`stranded/${item.id}/${how}`, body, parseLedger);

// An answer leaves out those of these members that are not set.
const update = (item, fresh) => Object.assign(item, { problem: null, conflict_key: '', before_omitted: false, current_omitted: false, current_digest: undefined }, fresh);

export function ledger({ cluster, parameters: { tenant = '', state = 'open', cursor } }) {
  const page = watch(() => list(tenant, state, cursor, 25));

  /** A decided item stays where it is, and its decided neighbours learn what its records now hold. Open ones are read again. */
  function learn(resolved) {
    const current = new Map(resolved.current_omitted ? [] : resolved.ops.map(op => [op.key, op.current]));
    for (const item of page.value.items.filter(each => each.tenant === resolved.tenant)) {
      if (item.id === resolved.id) update(item, resolved);
      if (item.current_omitted || item.state === 'open') continue;
      item.ops = item.ops.map(op => (current.has(op.key) && current.get(op.key) !== op.current ? { ...op, current: current.get(op.key) } : op));
    }
    redraw();
  }
  /** Whether a neighbour conflicts after a decision is for the cluster to say. An id serves as a cursor. */
  async function judgeAgain(name) {
    const items = page.value.items.filter(each => each.tenant === name && each.state === 'open');
    const again = items.length ? await list(name, 'open', items[0].id, items.length).catch(() => null) : null;
    for (const fresh of again?.items ?? []) update(items.find(each => each.id === fresh.id) ?? {}, fresh);
    redraw();
  }
  const learnOne = resolved => judgeAgain(resolved.tenant).then(() => learn(resolved));
  const group = ([name, items]) => h('section.stranded-group', { key: name },
    h('header', h('h2', tenantLink(name)), items.some(item => item.state === 'open') && h('.actions',
      h('button.quiet', { onclick: () => replayAll(name, page.refresh) }, 'Replay all…'),
      h('button.quiet', { onclick: () => discardAll(name, items, learn, judgeAgain) }, 'Discard all…'))),
    items.map((item, i) => stranded(item, items.slice(0, i), learnOne)));
  const groups = ({ items, next, complete }) => [
    !complete && h('p.notice.warn', { role: 'status' }, incomplete(cluster.status)),
    items.length ? [...Map.groupBy(items, item => item.tenant)].map(group) : complete && h('.panel', empty('No such stranded writes.')),
    pager('#/ledger', { tenant, state }, cursor, next),
  ];
  return () => [
    heading('Ledger', `Writes that a takeover undid before they had left their region. ${awaiting(cluster.status)}`,
      h('a.button', { href: '#/ledger/summary' }, 'By tenant'),
      h('button', { onclick: page.refresh }, 'Refresh')),
    h('.toolbar',
      search('Only one tenant, by its whole name', tenant, name => { location.hash = `#/ledger${query({ tenant: name, state })}`; }),
      filter('#/ledger', { tenant, state }, 'state', states)),
    shown(page, groups),
  ];
}

/** Says what a replay of an open item would meet. */
function prospect({ kind, asked, conflict, conflict_key: key, before_unknown, outcome_unknown, may_be_in_force, incomplete }, earlier) {
  if (kind === 'creation') return conflict ? 'The name has since been created by another request.' : 'A replay creates the tenant again.';
  if (conflict === 'earlier' && !key) return 'Its tenant’s creation was stranded too: decide on that first.';
  if (may_be_in_force) return 'The tenant may have this write already, so replaying it may undo later ones.';
  if (conflict === 'unknown' && outcome_unknown) return 'It was rescued from a damaged log, and its client may have been refused.';
  if (conflict === 'unknown' && incomplete) return 'It was made up from its records after damage, and may be only a part of the write.';
  const awaited = earlier.find(each => each.state === 'open' && each.ops.some(op => op.key === key));
  return {
    written: 'Changed since: a replay would overwrite that.',
    unknown: before_unknown ? 'What it found was lost with a region’s disks.' : 'A record may have been changed or deleted since.',
    earlier: awaited ? `It builds on seq ${count(awaited.seq)}: decide on that first.` : 'It builds on a stranded write that has not been replayed.',
    key: 'A different write has since used its idempotency key.',
    tenant: 'The tenant that it was written to was not created again.',
    quota: 'It would take the tenant past its quota, even by force.',
    guard: 'Its records no longer allow what it asked, even by force.',
  }[conflict] ?? (asked ? 'A replay works out again what it asked.' : 'Its records are as it found them.');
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

function stranded(item, earlier, learn) {
  const open = item.state === 'open';
  const contested = item.conflict !== null || item.problem?.code === 'precondition_failed';
  let advice = prospect(item, earlier);
  if (!open) advice = item.state === 'superseded' ? 'Its client retried it, or a commit took its place.' : `By ${item.resolved_by}, ${moment(item.resolved_unix_ms)}.`;

  const replay = () => resolve(item, 'replay', {}).then(learn, problem => showRefusal(item, learn, problem));
  return h('article.panel.stranded', { key: item.id },
    h('header',
      h('div',
        h('.actions', h('h3', item.kind === 'creation' ? `Creation, at home in ${title(item.home)}` : `Seq ${count(item.seq)}`), badge(item.state), h('span', { class: open && contested && 'warn', role: 'status' }, advice)),
        h('p.aside', `Written ${moment(item.written_unix_ms)} under epoch ${item.epoch} · stranded in term ${item.term}`,
          item.idempotency_key && [' · idempotency key ', h('span.name', item.idempotency_key)])),
      open && h('.actions',
        h('button', { onclick: () => discard(item, learn) }, 'Discard…'),
        contested ? h('button', { onclick: () => force(item, learn) }, 'Replay anyway…') : h('button.primary', { onclick: replay }, 'Replay'))),
    trouble(item.problem),
    item.kind !== 'creation' && comparison(item));
}

/** Before anyone is offered to overwrite the records, they are read again. */
async function showRefusal(item, learn, problem) {
  const again = await list(item.tenant, 'any', item.id, 1).catch(() => null);
  if (again?.items[0]?.id === item.id) await learn(again.items[0]);
  item.problem = problem;
  redraw();
}

const nameOf = item => `${item.kind === 'creation' ? 'the creation' : `seq ${count(item.seq)}`} of ${item.tenant}`;

function discard(item, learn) {
  confirm(() => ({
    name: `Discard ${nameOf(item)}`,
    verb: 'Discard',
    body: () => h('p', 'Its client was told that this write was saved. It stays in the ledger, but can no longer be replayed.'),
    act: () => resolve(item, 'discard').then(learn),
  }));
}

/** Overwrites only the documents that the page showed when it asked. If one has changed, the page shows the new one. */
function force(item, learn) {
  const order = { force: true, if_current: item.current_digest };
  const refused = problem => (problem.code === 'precondition_failed' ? showRefusal(item, learn, problem) : Promise.reject(problem));
  confirm(() => ({
    name: `Replay ${nameOf(item)} anyway`,
    verb: item.kind === 'creation' ? 'Replay' : 'Overwrite',
    body: () => h('p', item.kind === 'creation'
      ? 'This says that the tenant that has the name now is the same one. It is left as it is, and the stranded writes may then be replayed into it.'
      : item.asked ? 'What it asked is worked out again on the records as they are now, over any later change.'
      : `The stranded write replaces whatever its ${item.ops.length > 1 ? 'records hold' : 'record holds'} now, whole. Nothing is merged.`),
    act: () => resolve(item, 'replay', order).then(learn, refused),
  }));
}

async function openIds(tenant) {
  const ids = [];
  let cursor;
  do {
    const page = await list(tenant, 'open', cursor, 100);
    ids.push(...page.items.map(item => item.id));
    cursor = page.next;
  } while (cursor);
  return ids;
}

/**
 * Discards a tenant's open writes. They are chosen and counted before it asks,
 * so one that reaches the ledger while the dialog is open is left alone.
 */
function discardAll(tenant, onPage, learn, judgeAgain) {
  const chosen = watch(() => openIds(tenant));
  const run = { done: 0, left: 0, ended: false };
  async function work(open) {
    for (const id of chosen.value) {
      if (open.aborted) return;
      try {
        const resolved = await resolve({ id }, 'discard');
        run.done++;
        learn(resolved);
      } catch (problem) {
        if (problem.code !== 'conflict') throw problem;
        run.left++;
      }
    }
  }
  const scope = ids => {
    const unseen = ids.filter(id => !onPage.some(item => item.id === id)).length;
    return `This is ${plural(ids.length, 'write')}${unseen ? `, including ${count(unseen)} that this page does not show` : ''}. `;
  };
  const outcome = () => h('.outcome', { role: 'status' },
    h('p', badge(run.problem ? 'failed' : run.ended ? 'done' : 'running'), ` ${plural(run.done, 'write')} discarded.`),
    run.left > 0 && h('p', `${plural(run.left, 'write')} left as they were, since they have been replayed.`),
    !run.ended && h('p.aside', 'It stops if you close this.'),
    trouble(run.problem));
  confirm(open => ({
    name: `Discard all open writes of ${tenant}`,
    verb: 'Discard all',
    phrase: 'discard all',
    ready: () => chosen.value !== undefined,
    body: () => [
      h('p', chosen.value ? scope(chosen.value) : 'Counting them… ',
        'Their clients were told that they were saved. They stay in the ledger, but can no longer be replayed.'),
      trouble(chosen.problem),
    ],
    act() {
      work(open).catch(problem => { run.problem = problem; }).then(() => {
        run.ended = true;
        return judgeAgain(tenant);
      });
      return outcome;
    },
  }));
}
