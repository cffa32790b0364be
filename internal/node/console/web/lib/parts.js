// The small things that pages are made of.

import { query } from './api.js';
import { h } from './dom.js';
import { since, title } from './format.js';
import { mayChange, openElsewhere, session } from './session.js';
import { prose } from './words.js';

const tones = {
  good: ['serving', 'up', 'done', 'replayed'],
  busy: ['running'],
  warn: ['rejoining', 'draining', 'open', 'unknown'],
  bad: ['fenced', 'down', 'failed', 'unreachable'],
};

export const badge = state => h('span.badge', { class: Object.keys(tones).find(tone => tones[tone].includes(state)) }, title(state));
export const regionName = region => h('span.region-name', { class: region }, title(region));
export const tenantLink = name => h('a.name', { href: `#/tenants/${name}` }, name);
export const fact = (name, value) => h('div', h('dt', name), h('dd', value ?? '–'));
export const empty = text => h('p.empty', text);

const unconfirmed = 'The region that answered may have been taken over, so this may be of any age.';

export function trouble(problem) {
  return problem && h('p.notice.bad', { role: 'alert' }, prose(problem.message),
    problem.uncertain && ' It may have taken effect: look before you try again.',
    problem.unconfirmed && ` ${unconfirmed}`);
}

export const doubt = answer => answer?.unconfirmed && h('p.notice.warn', { role: 'status' }, unconfirmed);

/** Draws a watched answer, with any doubt about it, and with what went wrong if the last try failed. */
export const shown = (kept, draw) => [
  trouble(kept.problem),
  kept.problem && kept.value && h('p.aside', `What follows is ${since(kept.at)} old.`),
  doubt(kept.value),
  kept.value ? draw(kept.value) : !kept.problem && empty('Loading…'),
];

/** Why no order may be given. */
export const onlyLooks = () =>
  (session.caller ? 'A reader’s token may change nothing.' : 'This node has not said what your token may do.');

/** A button that changes something, or opens a dialog that does. */
export function orderButton(selector, { disabled, onclick }, label) {
  return h(selector, { onclick, disabled: disabled || !mayChange(), title: !mayChange() && onlyLooks() }, label);
}

export const heading = (name, about, ...actions) => h('header.heading', h('div', h('h1', name), h('p', about)), h('.actions', actions));
export const panel = (name, ...body) => h('section.panel', h('h2', name), body);

/** A column's name that starts with # is for numbers. */
export function table(columns, rows) {
  const numeric = columns.map(column => column[0] === '#' && 'number');
  return h('.scroll', h('table',
    h('thead', h('tr', columns.map((column, i) => h('th', { scope: 'col', class: numeric[i] }, numeric[i] ? column.slice(1) : column)))),
    h('tbody', rows.map(cells => h('tr', cells.map((cell, i) => h('td', { class: numeric[i] }, cell)))))));
}

/** Links that each set one parameter of a list. */
export function filter(path, parameters, name, choices) {
  return h('nav.filter', { 'aria-label': `Filter by ${name}` }, Object.entries(choices).map(([value, label]) => h('a',
    { href: path + query({ ...parameters, [name]: value }), 'aria-current': value === parameters[name] && 'true' }, label)));
}

/** The cursor is in the address, so the browser's Back is the way to the page before. */
export function pager(path, parameters, cursor, next) {
  return (cursor || next) && h('nav.actions.pager', { 'aria-label': 'Pages' },
    cursor && h('a.button', { href: path + query(parameters) }, 'First page'),
    next && h('a.button', { href: path + query({ ...parameters, cursor: next }) }, 'Next page'));
}

/** `go` is given the text on Enter, and `typed`, if there is one, at each key. */
export function search(label, value, go, typed) {
  const onsubmit = event => {
    event.preventDefault();
    go(event.target.elements.search.value.trim());
  };
  return h('form.search', { role: 'search', onsubmit, oninput: event => typed?.(event.target.value.trim()) },
    h('input', { type: 'search', name: 'search', value, placeholder: label, 'aria-label': label, 'aria-keyshortcuts': '/', autocomplete: 'off', spellcheck: 'false' }),
    h('kbd', { 'aria-hidden': 'true' }, '/'));
}

/** A link to this page at another node. Orders never cross the link: they are given where they are carried out. */
export function elsewhere(node, label, selector = 'a.button') {
  const href = node && `${node.http}/${location.hash}`;
  const onclick = event => {
    event.preventDefault();
    openElsewhere(href);
  };
  return node && h(selector, { href, onclick }, label, h('span', { 'aria-hidden': 'true' }, ' ↗'));
}
