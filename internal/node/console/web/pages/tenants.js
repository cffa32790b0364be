// The tenants, a page at a time.

import { getPage, watch } from '../lib/api.js';
import { h, redraw } from '../lib/dom.js';
import { count, plural, title } from '../lib/format.js';
import { empty, filter, heading, pager, regionName, search, shown, table, tenantLink } from '../lib/parts.js';
import { move } from './orders.js';

export function tenants({ cluster, parameters: { owner = '', cursor }, signal }) {
  const page = watch(() => getPage('tenants', { owner, cursor, limit: 50 }), { everyMs: 2000, signal });
  const ticked = new Set();
  const movable = () => (page.value?.items ?? []).filter(each => each.owner === cluster.here).map(each => each.tenant);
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
  const list = ({ items, next }) => [
    h('section.panel.tenants', items.length
      ? table([tick(movable(), 'Choose all that this region owns'), 'Tenant', 'Home', 'Owner', '#Epoch', '#Seq here'], items.map(row))
      : empty('No tenants here.')),
    pager('#/tenants', { owner }, cursor, next),
  ];
  return () => [
    heading('Tenants', `${count(cluster.status.tenants)} in all, as ${title(cluster.here)} knows them.`,
      h('button', { onclick: () => move(cluster, chosen()) }, `Move ${chosen().length ? plural(chosen().length, 'tenant') : 'tenants'} to ${title(cluster.there)}…`)),
    h('.toolbar',
      search('Go to a tenant by its whole name', '', name => { location.hash = `#/tenants/${encodeURIComponent(name)}`; }),
      filter('#/tenants', { owner }, 'owner', { '': 'All', east: 'Owned by East', west: 'Owned by West' })),
    shown(page, list),
  ];
}
