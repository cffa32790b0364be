// The ledger's open writes, counted by tenant, and the order to replay the clean ones on the servers.

import { getPage, query, watch, watchWhileEmpty } from '../lib/api.js';
import { confirm } from '../lib/dialog.js';
import { h } from '../lib/dom.js';
import { count, plural } from '../lib/format.js';
import { empty, heading, orderButton, pager, shown, table, trouble } from '../lib/parts.js';
import { follow } from './orders.js';

export function summary({ parameters: { cursor }, signal }) {
  const page = watchWhileEmpty(() => getPage('stranded/summary', { cursor, limit: 25 }), signal);
  const row = ({ tenant, open, clean, conflicting, superseded = 0, unjudged = 0 }) => [
    h('a.name.wraps', { href: `#/ledger${query({ tenant })}` }, tenant),
    ...[open, clean, conflicting, superseded, unjudged].map(count),
    orderButton('button.quiet', { onclick: () => replayAll(tenant, page.refresh) }, 'Replay…'),
  ];
  const columns = ['Tenant', '#Open', '#Clean', '#Conflicting', '#Superseded', '#Not judged', 'Clean writes'];
  const none = cursor ? 'No more after the page before.' : 'No stranded writes are open.';
  const tenants = ({ items, next, complete }) => [
    !complete && h('p.notice.warn', { role: 'status' }, 'The ledger was not complete when this page was read, so more may be open.'),
    items.length ? h('.panel', table(columns, items.map(row))) : complete && h('.panel', empty(none)),
    pager('#/ledger/summary', {}, cursor, next),
  ];
  return () => [
    heading('Ledger by tenant', 'A clean write would replay without force, after those before it.',
      h('button', { onclick: page.refresh }, 'Refresh'),
      orderButton('button.primary', { onclick: () => replayAll(undefined, page.refresh) }, 'Replay every clean write…')),
    shown(page, tenants),
  ];
}

function prospects({ items: [{ open, clean, unjudged } = { open: 0, clean: 0 }] }) {
  return `${unjudged ? 'At least ' : ''}${count(clean)} of ${plural(open, 'open write')} would replay now.`;
}

/** Has the servers replay the clean writes of a tenant, or of all. The page is refreshed when the dialog closes. */
export function replayAll(tenant, refresh) {
  const counted = tenant && watch(() => getPage('stranded/summary', { tenant }));
  confirm(open => ({
    name: `Replay the clean writes of ${tenant ?? 'every tenant'}`,
    verb: 'Replay all',
    body: () => [
      counted && [h('p', counted.value ? prospects(counted.value) : 'Counting them…'), trouble(counted.problem)],
      h('p', 'They are made again in their order. One whose records have changed, or whose guard fails, is left open.'),
    ],
    act() {
      open.addEventListener('abort', refresh);
      return follow('stranded/replays', { tenant }, open);
    },
  }));
}
