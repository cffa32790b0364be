// The dialogs that come before a discard or a forced replay.
// Each is given the ledger page's `decide`, which sends the decision and returns the item as it then stands.

import { getPage, watch } from '../lib/api.js';
import { confirm } from '../lib/dialog.js';
import { h, redraw } from '../lib/dom.js';
import { count, plural } from '../lib/format.js';
import { badge, trouble } from '../lib/parts.js';
import { key } from '../lib/words.js';
import { comparison } from './comparison.js';
import { askedByKey, cautions, isCreation, nameOf, onlyEdit } from './items.js';

export function discard(item, decide) {
  confirm(() => ({
    name: `Discard ${nameOf(item)}`,
    verb: 'Discard',
    body: () => h('p', `Its client ${item.outcome_unknown ? 'may have been' : 'was'} told that this write was saved. `,
      'It stays in the ledger, but can no longer be replayed.'),
    async act() {
      await decide(item, 'discard');
    },
  }));
}

const joinsTenants = 'This says that the tenant that has the name now is the same one. '
  + 'It is left as it is, and the stranded writes may then be replayed into it.';

/** Writes only over the documents that the dialog shows. If one has changed, the page shows the new one. */
export function force(onPage, decide) {
  const item = structuredClone(onPage); // The page's own may be read again while the dialog is open.
  const asked = askedByKey(item);
  const effectOn = op => (onlyEdit(asked.get(op.key)) && 'edited') || (op.value === null ? 'deleted' : 'replaced');
  const { edited, deleted, replaced } = Object.groupBy(item.ops, effectOn);
  const effect = (ops, words) => ops && h('p.effect', words, h('span.name', ops.map((op, i) => [i > 0 && ', ', key(op.key)])));
  confirm(() => ({
    name: `Replay ${nameOf(item)} anyway`,
    verb: replaced || deleted ? 'Overwrite' : 'Replay',
    body: () => (isCreation(item) ? h('p', joinsTenants) : [
      effect(replaced, 'Replaced whole by the stranded document, with nothing merged: '),
      effect(deleted, 'Deleted: '),
      effect(edited, 'Worked out again on the current document: '),
      cautions(item).map(text => h('p.notice.warn', text)),
      comparison(item, { everyLaterChange: true }),
    ]),
    async act() {
      await decide(onPage, 'replay', { force: true, if_current: item.current_digest });
    },
  }));
}

async function openIds(tenant) {
  const ids = [];
  let cursor;
  do {
    const page = await getPage('stranded', { tenant, kind: 'any', state: 'open', cursor, limit: 100 });
    ids.push(...page.items.map(item => item.id));
    cursor = page.next;
  } while (cursor);
  return ids;
}

/** Counts what became of one discard. It returns the problem, if the others would meet that too. */
function tally(run, { state, problem }) {
  if (problem?.uncertain) {
    run[state === 'discarded' ? 'unconfirmed' : 'unknown']++;
    return problem.code ? undefined : problem;
  }
  if (problem && problem.code !== 'conflict') return problem;
  run[state === 'discarded' ? 'confirmed' : 'left']++;
  return undefined;
}

function progress({ confirmed, unconfirmed, unknown, left, ended, problem }) {
  const discarded = confirmed + unconfirmed;
  const end = (problem && 'failed') || (unconfirmed + unknown > 0 ? 'unknown' : 'done');
  return h('.outcome', { role: 'status' },
    h('p', badge(ended ? end : 'running'), (discarded > 0 || !unknown) && ` ${plural(discarded, 'write')} discarded.`),
    unconfirmed > 0 && h('p.notice.warn', `The other region has not confirmed ${count(unconfirmed)} of them. `,
      'If it takes over before it hears of a discard, that write is open again.'),
    unknown > 0 && h('p.notice.warn', `${plural(unknown, 'write')} may have been discarded. Refresh the page to see.`),
    left > 0 && h('p', `${plural(left, 'write')} left as they were, since they have been replayed or superseded.`),
    !ended && h('p.aside', 'It stops if you close this.'),
    trouble(problem));
}

/**
 * Discards a tenant's open writes. They are chosen and counted before it asks,
 * so one that reaches the ledger while the dialog is open is left alone.
 */
export function discardAll(tenant, onPage, decide, judgeAgain) {
  const chosen = watch(() => openIds(tenant));
  const run = { confirmed: 0, unconfirmed: 0, unknown: 0, left: 0, ended: false };
  async function work(open) {
    for (const id of chosen.value) {
      if (open.aborted || run.problem) break;
      run.problem = tally(run, await decide({ id, tenant }, 'discard'));
      redraw();
    }
    run.ended = true;
    await judgeAgain(tenant);
  }
  const scope = ids => {
    const unseen = ids.filter(id => !onPage.some(item => item.id === id)).length;
    const beyond = unseen ? `, including ${count(unseen)} that this page does not show` : '';
    return `This is ${plural(ids.length, 'write')}${beyond}. `;
  };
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
      work(open);
      return () => progress(run);
    },
  }));
}
