// The times at which acknowledged writes may have been lost, and the order that ends their alarm.

import { get, post } from '../lib/api.js';
import { confirm } from '../lib/dialog.js';
import { h } from '../lib/dom.js';
import { count, moment, plural } from '../lib/format.js';
import { badge, orderButton, panel, regionName, shown, table, trouble } from '../lib/parts.js';

const pageItems = 1000;
const causes = {
  restart: 'Restarted on disks that could not be proved current',
  reseed: 'Its disks were old or empty',
  divergence: 'A replica differed from the others',
};

/** From the earliest start of some loss windows to their latest end. */
export function span(windows) {
  const edge = unixMs => (unixMs ? moment(unixMs) : 'an unknown time');
  return `from ${edge(Math.min(...windows.map(each => each.from_unix_ms)))} to ${edge(Math.max(...windows.map(each => each.to_unix_ms)))}`;
}

export async function getLosses() {
  const losses = [];
  let cursor;
  do {
    const page = await get('losses', { limit: pageItems, cursor });
    losses.push(...page.items);
    cursor = page.next;
  } while (cursor);
  return losses;
}

/** A region's restart gives every shard a window, so those with the same region, cause and state share a row. */
export function lossPanel(kept) {
  const losses = kept.value ?? [];
  const alike = Map.groupBy(losses.toReversed(), loss => [loss.region, loss.cause, loss.cleared_unix_ms && moment(loss.cleared_unix_ms)].join());
  const row = group => {
    const [{ region, cause, cleared, cleared_by: by }] = group;
    return [
      regionName(region), h('span.wraps', causes[cause]), h('span.wraps', span(group.map(loss => loss.window))), count(group.length),
      count(new Set(group.flatMap(loss => loss.tenants)).size),
      cleared ? `Cleared by ${by}` : h('.actions', badge('open'), orderButton('button', { onclick: () => clear(group, kept) }, 'Clear…')),
    ];
  };
  if (losses.length === 0) return kept.problem && panel('Possible losses', trouble(kept.problem));
  const columns = ['Region', 'Why', 'Writes at risk', '#Windows', '#Tenants', 'State'];
  return panel('Possible losses', shown(kept, () => table(columns, [...alike.values()].map(row))));
}

function clear(losses, kept) {
  confirm(() => ({
    name: `Clear ${plural(losses.length, 'loss window')}`,
    verb: 'Clear',
    body: () => h('p', `Writes that were acknowledged ${span(losses.map(loss => loss.window))} may be gone. `,
      'Clear this once you know that the disks were current, or have had the clients make those writes again. Your name is recorded.'),
    async act() {
      for (let i = 0; i < losses.length; i += pageItems) await post('losses/clear', { ids: losses.slice(i, i + pageItems).map(loss => loss.id) });
      await kept.refresh();
    },
  }));
}
