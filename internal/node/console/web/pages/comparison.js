// A stranded write's records: before, stranded and current, side by side and field by field.

import { compare, indent } from '../lib/documents.js';
import { h, redraw } from '../lib/dom.js';
import { excerpts, isLong, visible } from '../lib/excerpts.js';
import { plural } from '../lib/format.js';
import { exact, key } from '../lib/words.js';
import { askedByKey, changedSince, onlyEdit, sequenceMark, verbOf } from './items.js';

// A write may have a thousand records of a megabyte. This much is shown unasked, besides what has changed since.
const [fewRecords, fewFields] = [5, 8];

const omitted = 'Too large to show, or damaged';

// The page is drawn every second, and a record is worked through only once.
function remembered(work) {
  const results = new WeakMap();
  return op => results.get(op) ?? results.set(op, work([op.before, op.value, op.current])).get(op);
}

const byTheWrite = ({ texts: [before, stranded] }) => before !== stranded;
const byOthers = ({ texts: [before, stranded, current] }) => current !== before && current !== stranded;

const indented = remembered(documents => documents.map(text => visible(indent(text ?? ''))));
const compared = remembered(documents => {
  const { differing, same } = compare(documents);
  // Neither what the write changed nor what others have changed may crowd out the other.
  const chosen = [...new Set([byTheWrite, byOthers].flatMap(kind => differing.filter(kind).slice(0, fewFields)))];
  const paths = excerpts(chosen.map(field => field.path));
  return {
    fields: chosen.map((field, i) => ({ ...field, path: paths[i], shown: excerpts(field.texts) })),
    more: differing.length - chosen.length,
    moreByOthers: differing.filter(byOthers).length - chosen.filter(byOthers).length,
    shortened: chosen.filter(field => byOthers(field) && field.texts.some(isLong)).length,
    same,
  };
});
const unfolded = new WeakSet();

function unfold(thing, label) {
  const onclick = () => {
    if (!unfolded.delete(thing)) unfolded.add(thing);
    redraw();
  };
  return h('button.quiet', { type: 'button', onclick, 'aria-expanded': String(unfolded.has(thing)) }, label);
}

/**
 * Marks what the stranded write changed, and what has changed since without it. What an add or a merge once gave
 * is not what its replay writes, so that is not drawn as a value.
 */
function fieldRow(field, edited) {
  const [before, stranded, current] = field.shown.map(text => text ?? h('span.aside', '–'));
  const since = byOthers(field) ? 'later-change' : field.texts[2] !== field.texts[0] && 'stranded-change';
  return h('tr',
    h('th', { scope: 'row' }, field.path || '(document)'),
    h('td', before),
    edited
      ? h('td.aside', byTheWrite(field) && ['gave ', stranded, ' at the time'])
      : h('td', { class: byTheWrite(field) && 'stranded-change' }, stranded),
    h('td', { class: since }, current));
}

/** An operation as its client sent it. */
function spelled(asked) {
  const action = {
    put: 'Put: replaces the whole record',
    delete: 'Delete',
    add: `Add ${asked.by} to ${asked.path || 'the document'}`,
    merge: `Merge ${visible(asked.value ?? '')}`,
    check: 'Check',
    next: `Take number ${asked.number ?? '(not known)'} of ${asked.next}${asked.path ? ` into ${asked.path}` : ''}`,
  }[verbOf(asked)];
  return [
    action,
    asked.min && `leaving at least ${asked.min}`,
    asked.max && `leaving at most ${asked.max}`,
    asked.if && `if it has ${visible(asked.if)}`,
    asked.if_match && `sent with if_match ${asked.if_match}`,
    asked.if_none_match && 'sent with if_none_match *',
  ].filter(Boolean).join(', ');
}

const askedRow = asked => asked && h('tr.asked',
  h('th', { scope: 'row' }, 'Asked'),
  h('td'), h('td.stranded-change', h('pre', exact(asked.map(spelled).join('\n')))), h('td'));

const named = name => (name.startsWith(sequenceMark) ? ['Sequence ', key(name.slice(1))] : key(name));

const keyRow = (name, words) => h('tr.record',
  h('th', { scope: 'rowgroup' }, named(name)), words.map(word => h('td', word)));

function presence(op, item) {
  const unseen = item.before_unknown ? 'Unknown' : item.before_omitted && omitted;
  const absent = op.before === null && !unseen;
  return [
    unseen || (absent && 'Absent'),
    op.value === null ? 'Deleted' : absent && 'Created',
    item.current_omitted ? omitted : op.current === null && 'Absent',
  ];
}

function record(op, item, asked, everyLaterChange) {
  const { fields, more, moreByOthers, shortened, same } = compared(op);
  const hidden = [
    more > 0 && plural(more, 'more field differs', 'more fields differ'),
    moreByOthers > 0 && `${plural(moreByOthers, 'of them has', 'of them have')} changed since`,
    shortened > 0 && `${plural(shortened, 'long value')} may have changed in more places`,
    same > 0 && `${plural(same, 'field is', 'fields are')} the same`,
  ];
  const needsWhole = everyLaterChange && moreByOthers + shortened > 0;
  return h('tbody',
    keyRow(op.key, presence(op, item)),
    askedRow(asked),
    fields.map(field => fieldRow(field, onlyEdit(asked))),
    h('tr.rest', h('th', { scope: 'row' }, needsWhole ? 'Whole documents' : unfold(op, 'Whole documents')),
      needsWhole || unfolded.has(op)
        ? indented(op).map(text => h('td', h('pre', { tabindex: 0 }, text)))
        : h('td.aside', { colspan: 3 }, hidden.filter(Boolean).join(' · '))));
}

/** A record that has changed since is never folded away. With everyLaterChange, neither is any such field. */
export function comparison(item, { everyLaterChange = false } = {}) {
  const { ops } = item;
  const asked = askedByKey(item);
  const first = ops.filter((op, i) => i < fewRecords || changedSince(op, item));
  const written = new Set(ops.map(op => op.key));
  // These were only checked, or else the write was rescued before it was worked out.
  const withoutDocuments = [...asked].filter(([name]) => !written.has(name));
  return [
    h('table.comparison',
      h('thead', h('tr', ['Record', 'Before', 'Stranded', 'Current'].map(name => h('th', { scope: 'col' }, name)))),
      (unfolded.has(item) ? ops : first).map(op => record(op, item, asked.get(op.key), everyLaterChange)),
      withoutDocuments.map(([name, sent]) => h('tbody', keyRow(name, ['Not shown', '', 'Not shown']), askedRow(sent)))),
    ops.length > first.length && unfold(item, `All ${plural(ops.length, 'record')} of this write`),
  ];
}
