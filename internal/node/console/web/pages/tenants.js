// The tenants in order of name, a page at a time. The API lists them shard by shard, so all are read and sorted here.

import { getPage, watch } from '../lib/api.js';
import { h, redraw } from '../lib/dom.js';
import { count, plural, title } from '../lib/format.js';
import { empty, filter, heading, orderButton, regionName, search, shown, table, tenantLink } from '../lib/parts.js';
import { move } from './orders.js';

const pageRows = 50;
const mostRead = 100_000;
const byName = new Intl.Collator('en', { numeric: true });

/** `next` is set if there were more than this page reads. */
async function readAll(owner, signal) {
  const all = { items: [] };
  do {
    const page = await getPage('tenants', { owner, cursor: all.next, limit: 1000 });
    all.items.push(...page.items);
    all.next = page.next;
    all.unconfirmed ||= page.unconfirmed;
  } while (all.next && all.items.length < mostRead && !signal.aborted);
  all.items.sort((a, b) => byName.compare(a.tenant, b.tenant));
  return all;
}

// What is ticked lasts until the operator signs out, through searches, filters and visits to other pages.
const selections = new WeakMap();

/** Unticks the tenants that a list shows to have left this region. */
function forgetGone(ticked, { items, next, unconfirmed }, here, owner) {
  const owners = new Map(items.map(each => [each.tenant, each.owner]));
  const listsAllOurs = !next && !unconfirmed && (!owner || owner === here);
  for (const name of ticked) {
    if (owners.has(name) ? owners.get(name) !== here : listsAllOurs) ticked.delete(name);
  }
}

export function tenants({ cluster, parameters: { owner = '' }, signal }) {
  if (!selections.has(cluster)) selections.set(cluster, new Set());
  const ticked = selections.get(cluster);
  const all = watch(() => readAll(owner, signal), {
    // A long list is read less often, at about a request in two seconds.
    everyMs: list => 2000 * Math.max(1, (list?.items.length ?? 0) / 1000),
    signal,
    settled: () => all.fresh && !signal.aborted && forgetGone(ticked, all.fresh, cluster.here, owner),
  });
  let sought = '', turnedTo = 0;
  const found = () => (all.value?.items ?? []).filter(each => each.tenant.toLowerCase().includes(sought));
  /** The list may have shrunk since its page was turned. */
  const firstOf = total => Math.min(turnedTo, Math.max(0, Math.ceil(total / pageRows) - 1) * pageRows);
  const onPage = () => {
    const matches = found();
    const first = firstOf(matches.length);
    return matches.slice(first, first + pageRows);
  };
  const movable = () => onPage().filter(each => each.owner === cluster.here).map(each => each.tenant);
  const chosen = () => [...ticked].sort(byName.compare);

  const tick = (names, label) => h('input', {
    type: 'checkbox', disabled: names.length === 0, 'aria-label': label, checked: names.length > 0 && names.every(name => ticked.has(name)),
    onchange({ target }) {
      for (const name of names) ticked[target.checked ? 'add' : 'delete'](name);
      redraw();
    },
  });
  const row = ({ tenant, home, owner, epoch, seq }) => [
    owner === cluster.here && tick([tenant], `Choose ${tenant}`), tenantLink(tenant), regionName(home),
    [regionName(owner), owner !== home && h('span.aside', ' away from home')], count(epoch), count(seq),
  ];
  const turn = (label, to) => {
    const onclick = () => {
      turnedTo = to;
      redraw();
    };
    return h('button', { onclick }, label);
  };
  const list = ({ next }) => {
    const [rows, total] = [onPage(), found().length];
    const first = firstOf(total);
    return [
      next && h('p.notice.warn', `Only ${count(mostRead)} are listed. For any other, type its whole name and press Enter.`),
      h('section.panel.tenants', rows.length
        ? table([tick(movable(), 'Choose all on this page that this region owns'), 'Tenant', 'Home', 'Owner', '#Epoch', '#Seq here'], rows.map(row))
        : empty(sought ? 'No tenant here has that in its name.' : 'No tenants here.')),
      (first > 0 || total > pageRows) && h('nav.actions.pager', { 'aria-label': 'Pages' },
        rows.length > 0 && h('span.aside', `${count(first + 1)} to ${count(first + rows.length)} of ${count(total)}`),
        first > 0 && turn('Page before', first - pageRows),
        first + pageRows < total && turn('Next page', first + pageRows)),
    ];
  };
  const narrow = text => {
    sought = text.toLowerCase();
    turnedTo = 0;
    redraw();
  };
  /** Enter opens the one tenant that is meant. It leaves the list if several may be. */
  const open = text => {
    const names = found().map(each => each.tenant);
    const name = names.length === 1 && !all.value.next ? names[0] : text;
    if (names.length < 2 || names.includes(name) || all.value.next) location.hash = `#/tenants/${encodeURIComponent(name)}`;
  };
  const untickAll = () => {
    ticked.clear();
    redraw();
  };
  const selection = () => {
    const unseen = ticked.size - onPage().filter(each => ticked.has(each.tenant)).length;
    return ticked.size > 0 && [
      unseen > 0 && h('span.aside', `${count(unseen)} ticked but not shown`),
      h('button.quiet', { onclick: untickAll }, 'Untick all'),
    ];
  };
  return () => {
    const { tenants: total, shards_silent: silent } = cluster.status;
    const toMove = ticked.size ? plural(ticked.size, 'tenant') : 'tenants';
    return [
      heading('Tenants', `${silent ? 'At least ' : ''}${count(total)} in all, as ${title(cluster.here)} knows them.`,
        selection(),
        orderButton('button', { onclick: () => move(cluster, chosen()) }, `Move ${toMove} to ${title(cluster.there)}…`)),
      h('.toolbar',
        search('Find by any part of a name', '', open, narrow),
        filter('#/tenants', { owner }, 'owner', { '': 'All', east: 'Owned by East', west: 'Owned by West' })),
      shown(all, list),
    ];
  };
}
