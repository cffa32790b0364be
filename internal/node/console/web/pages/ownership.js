// Moves, failback and failover, and the record of those that were made.

import { get, watch } from '../lib/api.js';
import { h } from '../lib/dom.js';
import { bounded, count, moment, plural, title } from '../lib/format.js';
import { badge, elsewhere, empty, heading, orderButton, panel, regionName, shown, table } from '../lib/parts.js';
import { prose } from '../lib/words.js';
import { getLosses, lossPanel, span } from './losses.js';
import { failback, failover, move, progress } from './orders.js';

export function ownership({ cluster, signal }) {
  const operations = watch(() => get('operations', { limit: 20 }), { everyMs: 1000, signal });
  const takeovers = watch(() => get('takeovers', { limit: 1000 }), { everyMs: 5000, signal });
  const losses = watch(getLosses, { everyMs: 5000, signal });
  return () => {
    const [here, there] = [title(cluster.here), title(cluster.there)];
    return [
      heading('Ownership', `These orders are carried out by ${here}.`,
        elsewhere(cluster.anotherNode(cluster.there), `${there}’s console`)),
      lossPanel(losses),
      h('.columns.three', orders(cluster, here, there)),
      panel(`Recent operations in ${here}`, shown(operations, listOperations)),
      panel('Takeovers', shown(takeovers, listTakeovers)),
    ];
  };
}

function orders(cluster, here, there) {
  const { deposed, link, tenants_away: away, tenants_owned: owned } = cluster.status;
  const held = cluster.far.status.fresh?.tenants_away;
  const notNow = deposed ? `${title(deposed)} must rejoin first.` : !link.up && `${there} cannot be reached.`;
  const noneAway = held ? `${there} holds ${plural(held, 'tenant')} of ${here}’s: fail back from its console.` : `${here} holds none of ${there}’s tenants.`;
  const order = (name, about, obstacle, button, label, onclick, draw = orderButton) => h('section.panel.order',
    h('h2', name), h('p', about), h('p.aside', obstacle), draw(button, { disabled: Boolean(obstacle), onclick }, label));
  return [
    order('Move', 'Give tenants a new home, while both regions are well. Nothing is stranded.',
      notNow || (owned === 0 && `${here} owns no tenants.`), 'button', `Move tenants to ${there}…`, () => move(cluster, [])),
    order('Failback', 'After a takeover, hand tenants back to their home. It never happens by itself.',
      away === 0 ? noneAway : notNow, 'button.primary', `Fail back ${away ? `${plural(away, 'tenant')} ` : ''}to ${there}…`, () => failback(cluster)),
    // A reader may see the dry run.
    order('Failover', `Take all of ${there}’s tenants by force. Writes that have not left it are stranded. A dry run comes first.`,
      deposed === cluster.there && `${here} has already taken over.`, 'button.wary', `Take over from ${there}…`, () => failover(cluster), h),
  ];
}

function listOperations({ items }) {
  if (items.length === 0) return empty('None yet.');
  return table(['Operation', 'Kind', 'Started', 'State', 'Progress', 'Detail'], items.map(operation => [
    h('span.name', operation.id), title(operation.kind), moment(operation.started_unix_ms), badge(operation.state), progress(operation),
    operation.detail && h('span.wraps', prose(operation.detail)),
  ]));
}

function listTakeovers({ items }) {
  if (items.length === 0) return empty('There has been none.');
  const losses = windows => windows.length > 0 && h('p.bad', `${plural(windows.length, 'log')} may have lost writes made ${span(windows)}.`);
  return table(['Term', 'From', 'When', 'Reason', '#Tenants', '#Stranded writes', '#Moves undone', '#Creations undone'], items.toReversed().map(each => [
    each.term, regionName(each.from), moment(each.unix_ms), h('.wraps', each.reason && prose(each.reason), losses(each.loss_windows)),
    count(each.tenants), bounded(each.stranded_writes, each.complete), bounded(each.undone_moves, each.complete), bounded(each.undone_creations, each.complete),
  ]));
}
