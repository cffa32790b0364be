// One tenant: where it belongs, who writes it, how far each region has got, and its epochs.

import { get, query, watch } from '../lib/api.js';
import { regions } from '../lib/cluster.js';
import { h } from '../lib/dom.js';
import { count, duration, moment, plural, title } from '../lib/format.js';
import { doubt, elsewhere, empty, fact, heading, orderButton, panel, regionName, shown, table, trouble } from '../lib/parts.js';
import { move } from './orders.js';

const causes = { creation: 'Created', move: 'Planned move', takeover: 'Takeover', raise: 'Raised past a rival’s epoch' };

export function tenant({ cluster, name: spelled, signal }) {
  const name = new URLSearchParams(`name=${spelled}`).get('name');
  const [near, far] = [false, true].map(far => watch(() => get(`tenants/${encodeURIComponent(name)}`, { far }), { everyMs: 1000, signal }));

  const mover = known => (known.owner === cluster.here
    ? takesWrites(cluster, known)
      && orderButton('button', { onclick: () => move(cluster, [name]) }, `Move to ${title(cluster.there)}…`)
    : elsewhere(cluster.anotherNode(known.owner), `Move it from ${title(known.owner)}’s console`));
  const sides = region => (region === cluster.here ? [near, far] : [far, near]);
  const details = ({ history = [], seq }) => [
    h('.columns', regions.map(region => position(cluster, region, ...sides(region)))),
    panel('Epochs', timeline(history), epochs(history, seq)),
  ];
  return () => [
    heading(h('span.name', name), near.fresh && whereabouts(cluster, near.fresh),
      h('a.button', { href: `#/ledger${query({ tenant: name, state: 'any' })}` }, 'Its ledger'),
      near.fresh && mover(near.fresh)),
    near.problem?.code === 'tenant_not_found' ? trouble(near.problem) : shown(near, details),
  ];
}

/** To own a tenant is not enough: a region that is fenced still has it on its books. */
const takesWrites = (cluster, { owner, unconfirmed }) => !unconfirmed && cluster.stateOf(owner) === 'serving';

function whereabouts(cluster, known) {
  const { home, owner } = known;
  if (home === owner) return `At home in ${title(home)}.`;
  const role = takesWrites(cluster, known) ? 'takes its writes' : 'was last known to own it';
  return `${title(owner)} ${role}, but its home is ${title(home)}.`;
}

function position(cluster, region, { fresh: known, problem }, { fresh: theirs }) {
  const name = [regionName(region), h('span.aside', ' as it knows the tenant')];
  if (!known) return panel(name, empty(problem?.message ?? 'Loading…'), doubt(problem));
  return panel(name,
    h('p.figure', h('strong', `Seq ${count(known.seq)}`), ` ${standing(cluster, region, known, theirs)}`),
    h('dl.facts',
      fact('Home', regionName(known.home)), fact('Owner', regionName(known.owner)), fact('Epoch', count(known.epoch))),
    region === cluster.there && doubt(known));
}

function standing(cluster, region, known, theirs) {
  if (theirs?.epoch > known.epoch) return `has yet to learn of epoch ${theirs.epoch}`;
  const state = cluster.stateOf(region);
  if (state === 'fenced') return 'is fenced, and may have been taken over';
  if (state === 'rejoining') return 'is rejoining';
  if (known.owner === region) return takesWrites(cluster, known) ? 'takes its writes' : 'was last known to own it';
  if (!theirs) return 'follows the owner';
  return theirs.seq > known.seq ? `${plural(theirs.seq - known.seq, 'write')} behind` : 'in step';
}

/** Each epoch is as wide as it was long, but never too narrow for its name. */
function timeline(history) {
  const lasted = i => Math.max(1, (history[i + 1]?.unix_ms ?? Date.now()) - history[i].unix_ms);
  return h('.timeline', { 'aria-hidden': 'true' },
    history.map(({ epoch, owner }, i) => h('span', { class: owner, style: `flex-grow: ${lasted(i)}` }, epoch, h('span.aside', ` for ${duration(lasted(i) / 1000)}`))));
}

function epochs(history, lastSeq) {
  const rows = history.map(({ epoch, owner, cause, unix_ms, after_seq }, i) => {
    const last = history[i + 1]?.after_seq ?? lastSeq;
    const writes = ['None', count(last)][last - after_seq] ?? `${count(after_seq + 1)} to ${count(last)}`;
    return [count(epoch), regionName(owner), causes[cause] ?? cause, moment(unix_ms), writes];
  });
  return table(['Epoch', 'Owner', 'Cause', 'From', '#Writes, by seq'], rows.reverse());
}
