// A stranded write's records: before, stranded and current, side by side and field by field.

import { compare } from '../lib/documents.js';
import { h, redraw } from '../lib/dom.js';
import { plural } from '../lib/format.js';

// A write may have a thousand records of a megabyte. This much is shown unasked.
const [fewRecords, fewFields, fewCharacters] = [5, 8, 120];

const compared = new WeakMap();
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

function record(op) {
  const documents = [op.before, op.value, op.current];
  if (!compared.has(op)) compared.set(op, compare(documents));
  const { differing, same } = compared.get(op);
  const more = differing.length - fewFields;
  const presence = [op.before === null && 'Absent', op.value === null ? 'Deleted' : op.before === null && 'Created', op.current === null && 'Absent'];
  const hidden = [more > 0 && `${plural(more, 'more field differs', 'more fields differ')}`, same > 0 && `${plural(same, 'field is', 'fields are')} the same`];
  return h('tbody',
    h('tr.record', h('th', { scope: 'rowgroup' }, op.key), presence.map(word => h('td', word))),
    differing.slice(0, fewFields).map(({ path, texts }) => h('tr',
      h('th', { scope: 'row' }, clipped(path) || '(document)'), cells(texts, text => (text === undefined ? h('span.aside', '–') : clipped(text))))),
    h('tr.rest', h('th', { scope: 'row' }, unfold(op, 'Whole documents')),
      unfolded.has(op) ? documents.map(text => h('td', h('pre', { tabindex: 0 }, text))) : h('td.aside', { colspan: 3 }, hidden.filter(Boolean).join(' · '))));
}

export function comparison(item) {
  const { ops } = item;
  return [
    h('table.comparison',
      h('thead', h('tr', ['Record', 'Before', 'Stranded', 'Current'].map(name => h('th', { scope: 'col' }, name)))),
      (unfolded.has(item) ? ops : ops.slice(0, fewRecords)).map(record)),
    ops.length > fewRecords && unfold(item, `All ${plural(ops.length, 'record')} of this write`),
  ];
}
