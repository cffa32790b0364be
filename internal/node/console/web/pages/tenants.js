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

export function tenants({ cluster, parameters: { owner = '' }, signal }) {
  // A long list is read less often, at about a request in two seconds.
  const all = watch(() => readAll(owner, signal), { everyMs: list => 2000 * Math.max(1, (list?.items.length ?? 0) / 1000), signal });
  const ticked = new Set();
  let sought = '', first = 0;
  const found = () => (all.value?.items ?? []).filter(each => each.tenant.toLowerCase().includes(sought));
  const onPage = () => found().slice(first, first + pageRows);
  const movable = () => onPage().filter(each => each.owner === cluster.here).map(each => each.tenant);
  const chosen = () => movable().filter(name => ticked.has(name));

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
      first = to;
      redraw();
    };
    return h('button', { onclick }, label);
  };
  const list = ({ next }) => {
    const [rows, total] = [onPage(), found().length];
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
    first = 0;
    redraw();
  };
  /** Enter opens the one tenant that is meant. It leaves the list if several may be. */
  const open = text => {
    const names = found().map(each => each.tenant);
    const name = names.length === 1 && !all.value.next ? names[0] : text;
    if (names.length < 2 || names.includes(name) || all.value.next) location.hash = `#/tenants/${encodeURIComponent(name)}`;
  };
  return () => [
    heading('Tenants', `${count(cluster.status.tenants)} in all, as ${title(cluster.here)} knows them.`,
      orderButton('button', { onclick: () => move(cluster, chosen()) }, `Move ${chosen().length ? plural(chosen().length, 'tenant') : 'tenants'} to ${title(cluster.there)}…`)),
    h('.toolbar',
      search('Find by any part of a name', '', open, narrow),
      filter('#/tenants', { owner }, 'owner', { '': 'All', east: 'Owned by East', west: 'Owned by West' })),
    shown(all, list),
  ];
}
