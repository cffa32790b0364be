// A stranded write's records: before, stranded and current, side by side and field by field.

import { compare, indent } from '../lib/documents.js';
import { h, redraw } from '../lib/dom.js';
import { plural } from '../lib/format.js';

// A write may have a thousand records of a megabyte. This much is shown unasked.
const [fewRecords, fewFields, fewCharacters] = [5, 8, 120];

const tooLarge = 'Too large to show';

// The page is drawn every second, and a record is worked through only once.
function remembered(work) {
  const results = new WeakMap();
  return op => results.get(op) ?? results.set(op, work([op.before, op.value, op.current])).get(op);
}

const indented = remembered(documents => documents.map(text => indent(text ?? '')));
const compared = remembered(documents => {
  const { differing, same } = compare(documents);
  // What the write itself changed must not be crowded out.
  const byTheWrite = ({ texts: [before, stranded] }) => before !== stranded;
  return { first: differing.sort((a, b) => byTheWrite(b) - byTheWrite(a)).slice(0, fewFields), more: differing.length - fewFields, same };
});
const unfolded = new WeakSet();

function unfold(thing, label) {
  const onclick = () => {
    if (!unfolded.delete(thing)) unfolded.add(thing);
    redraw();
  };
  return h('button.quiet', { onclick, 'aria-expanded': String(unfolded.has(thing)) }, label);
}

const clipped = text => (text.length > fewCharacters ? `${text.slice(0, fewCharacters)}…` : text);

/** Marks what the stranded write changed, and what has changed since without it. */
function cells([before, stranded, current], draw) {
  const since = current !== before && (current === stranded ? 'stranded-change' : 'later-change');
  return [h('td', draw(before)), h('td', { class: stranded !== before && 'stranded-change' }, draw(stranded)), h('td', { class: since }, draw(current))];
}

function record(op, item) {
  const { first, more, same } = compared(op);
  const unseen = item.before_unknown ? 'Unknown' : item.before_omitted && tooLarge;
  const absent = op.before === null && !unseen;
  const presence = [
    unseen || (absent && 'Absent'), op.value === null ? 'Deleted' : absent && 'Created', item.current_omitted ? tooLarge : op.current === null && 'Absent',
  ];
  const hidden = [more > 0 && `${plural(more, 'more field differs', 'more fields differ')}`, same > 0 && `${plural(same, 'field is', 'fields are')} the same`];
  return h('tbody',
    h('tr.record', h('th', { scope: 'rowgroup' }, op.key), presence.map(word => h('td', word))),
    first.map(({ path, texts }) => h('tr',
      h('th', { scope: 'row' }, clipped(path) || '(document)'), cells(texts, text => (text === undefined ? h('span.aside', '–') : clipped(text))))),
    h('tr.rest', h('th', { scope: 'row' }, unfold(op, 'Whole documents')),
      unfolded.has(op) ? indented(op).map(text => h('td', h('pre', { tabindex: 0 }, text))) : h('td.aside', { colspan: 3 }, hidden.filter(Boolean).join(' · '))));
}

export function comparison(item) {
  const { ops } = item;
  return [
    h('table.comparison',
      h('thead', h('tr', ['Record', 'Before', 'Stranded', 'Current'].map(name => h('th', { scope: 'col' }, name)))),
      (unfolded.has(item) ? ops : ops.slice(0, fewRecords)).map(op => record(op, item))),
    ops.length > fewRecords && unfold(item, `All ${plural(ops.length, 'record')} of this write`),
  ];
}
