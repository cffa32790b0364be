// Both regions at a glance. First comes one sentence that says how things stand.

import { chart } from '../lib/chart.js';
import { bound, other, regions, steadyLagSeconds } from '../lib/cluster.js';
import { h } from '../lib/dom.js';
import { compact, count, duration, plural, since, title } from '../lib/format.js';
import { badge, elsewhere, fact, prose, regionName } from '../lib/parts.js';
import { nodeConcerns, nodePanels } from './nodes.js';

export function overview({ cluster }) {
  const nodes = nodePanels(cluster);
  return () => {
    const concerns = concernsOf(cluster);
    return [
      verdict(cluster, concerns),
      h('section.panel.map', { 'aria-label': 'Regions' }, region(cluster, 'east'), link(cluster), region(cluster, 'west'), shares(cluster)),
      h('section.panel.charts', { 'aria-label': 'Plots' }, charts(cluster)),
      nodes(),
    ];
  };
}

/** Each region's alarms and ailing nodes. What both regions say is said once. Silence ends no alarm. */
function concernsOf(cluster) {
  const said = new Map();
  for (const region of regions) {
    const { status, nodes } = cluster.side(region);
    for (const text of new Set([...status.value?.alarms ?? [], ...nodeConcerns(status.fresh && nodes.fresh)])) {
      said.set(text, [...said.get(text) ?? [], region]);
    }
  }
  return [...said];
}

function concern(cluster, [text, speakers]) {
  const both = speakers.length > 1;
  const fresh = speakers.every(region => cluster.side(region).status.fresh);
  const verb = fresh ? (both ? 'say' : 'says') : 'last said';
  return h('li',
    h('span.aside', both ? 'Both' : regionName(speakers[0]), ` ${verb}`),
    h('span', prose(text.replace(/^(\w+): (.*)/, '$2 (`$1`)'))));
}

const behind = lag => `${lag === Infinity ? 'an unknown time' : duration(lag)} behind`;
const timeLeft = seconds => (seconds === Infinity ? 'It cannot yet say for how long.' : `That should take another ${duration(Math.max(seconds, 1))}.`);

/** The gravest thing that is true, as [tone, sentence, what it means, where to act]. */
function judge(cluster, concerns) {
  const { status, far } = cluster;
  const [here, there] = [title(cluster.here), title(cluster.there)];
  const statuses = [status, far.status.fresh].filter(Boolean);
  const inState = state => statuses.find(each => each.state === state)?.region;
  const lag = Math.max(...statuses.map(each => bound(each.link.lag_seconds)));
  const returning = statuses.find(each => each.catching_up);
  const away = statuses.find(each => each.tenants_away > 0);
  if (cluster.near.status.problem) return ['bad', 'This node does not answer', 'Its region may well be serving. Any other node has the same console.'];
  if (inState('rejoining')) return ['warn', `${title(inState('rejoining'))} is rejoining`, 'It files the writes that never left it, undoes them, and catches up.'];
  if (status.deposed === cluster.there) return ['warn', `${here} has taken over from ${there}`, `Writes that never left ${there} will come to the ledger when it is back.`];
  if (inState('fenced')) return ['bad', `${title(inState('fenced'))} is fenced`, 'It takes no writes until it is sure that it has not been taken over.'];
  if (status.tenants_in_transit > 0) return ['bad', `${plural(status.tenants_in_transit, 'tenant')} may have no writer`, `The link failed while ${here} was handing them to ${there}. Mend it, or fail over.`, 'ownership'];
  if (!status.link.up) return ['bad', `${there} cannot be reached`, `${here} serves reads and its own tenants’ writes. Writes to ${there}’s tenants are refused here.`, 'ownership'];
  if (returning) return ['warn', `${title(returning.region)} is catching up`, `${timeLeft(bound(returning.link.catch_up_seconds))} Until then ${title(other(returning.region))} answers its reads.`];
  if (lag >= steadyLagSeconds) return ['warn', `Replication is ${behind(lag)}`, 'A failover now would strand what has not crossed the link.'];
  if (status.losses_open > 0) return ['bad', 'Acknowledged writes may have been lost', 'A region came back on disks that were old, or could not be proved current.', 'losses'];
  const open = status.stranded_open + status.creations_open;
  if (open > 0) return ['warn', `${status.stranded_complete ? '' : 'At least '}${plural(open, 'stranded write awaits', 'stranded writes await')} a decision`, 'Nothing is replayed or discarded until you say so.', 'ledger'];
  if (away) return ['warn', `${plural(away.tenants_away, 'tenant is', 'tenants are')} away from home`, `${title(away.region)} serves them until you fail back.`, 'ownership'];
  if (!far.status.fresh) return [far.status.problem ? 'warn' : '', `${here} is serving`, `The link is up, but ${there} has not given its status.`];
  if (concerns.length) return ['warn', 'Both regions are serving', 'But some things need attention.'];
  return ['good', 'Both regions are serving, and in step', 'Nothing needs attention.'];
}

function verdict(cluster, concerns) {
  const [tone, sentence, meaning, way] = judge(cluster, concerns);
  const ways = { ownership: ['ownership', 'Failover and failback'], losses: ['ownership', 'See when'], ledger: ['ledger', 'Open the ledger'] };
  return [
    h('header.heading.verdict', { class: tone },
      h('div', h('h1', sentence), h('p', meaning)),
      way && h('a.button', { href: `#/${ways[way][0]}` }, ways[way][1])),
    concerns.length > 0 && h('ul.concerns', { 'aria-label': 'Needs attention' },
      concerns.map(each => concern(cluster, each))),
  ];
}

function region(cluster, name) {
  const { status, nodes, now, far } = cluster.side(name);
  const members = status.fresh && nodes.fresh;
  const known = (value, format) => (value === undefined ? null : format(value));
  // The link stays during a cut: a browser that can follow it has told a cut from a death.
  const whereabouts = far ? elsewhere(cluster.anotherNode(name), 'Its console', 'a') : 'You are here';
  const facts = [
    fact('Writes/s', known(now?.writes, compact)),
    fact('Reads/s', known(now?.reads, compact)),
    fact('Nodes up', members && `${members.filter(node => node.state !== 'down').length} of ${members.length}`),
    fact('Term', status.fresh?.term),
  ];
  return h('article.region', { class: name },
    h('header', h('h2', regionName(name)),
      (status.fresh || status.problem) && badge(cluster.stateOf(name)), h('span.aside', whereabouts)),
    h('p.figure', h('strong', count(cluster.owned(name))), cluster.owned(name) === 1 ? ' tenant owned' : ' tenants owned',
      cluster.status.shards_silent > 0 && ', in the shards that answer'),
    h('dl.facts', status.problem ? fact('Last heard', status.at ? `${since(status.at)} ago` : 'Not since this page was opened') : facts));
}

function link(cluster) {
  const { witness, link: { up } } = cluster.status;
  const known = state => badge(cluster.near.status.fresh ? state : 'unknown');
  const lane = from => {
    const [lag, backlog] = [cluster.side(other(from)).now?.lag, cluster.side(from).now?.backlog];
    const words = [lag !== undefined && behind(lag), backlog !== undefined && `${compact(backlog)} to send`];
    return h('p.lane', { class: from }, h('span.unseen', `From ${title(from)}: `), words.filter(Boolean).join(' · ') || '–');
  };
  return h('.link', { class: !up && 'cut' },
    h('dl', fact('Link', known(up ? 'up' : 'down')), fact('Witness', known(witness))),
    regions.map(lane));
}

/** Who owns how much. Tenants away from home are hatched. */
function shares(cluster) {
  const parts = regions.map(name => {
    const owned = cluster.owned(name);
    const away = Math.min(owned, cluster.side(name).status.fresh?.tenants_away ?? 0);
    const segments = [[owned - away, name], [away, `${name} away`]].filter(([tenants]) => tenants > 0);
    return { name, away, segments: name === 'east' ? segments : segments.reverse() };
  });
  return h('.shares',
    h('.bar', { 'aria-hidden': 'true' }, parts.map(({ segments }) => segments.map(([tenants, kind]) => h('span', { class: kind, style: `flex: ${tenants}` })))),
    parts.map(({ name, away }) => away > 0 && h('p.aside', `${title(name)} holds ${plural(away, 'tenant')} whose home is ${title(other(name))}.`)));
}

function charts(cluster) {
  const line = (region, label, side, read) => ({ region, label, points: cluster.side(side).samples.map(sample => [sample.at, read(sample)]) });
  const inEach = field => regions.map(name => line(name, title(name), name, sample => sample[field]));
  // What is on the link has the colour of the region that sends it.
  const onLink = (measuredAt, read) => regions.map(name => line(name, `${title(name)} → ${title(other(name))}`, measuredAt(name), sample => read(sample, name)));
  const units = [60, 3600];
  const sender = name => name;
  const drain = seconds => ({ 0: 'In step', Infinity: 'Not draining' })[seconds] ?? duration(seconds);
  return [
    { name: 'Lag', format: lag => (lag === Infinity ? 'Unknown' : duration(lag)), units, least: 0.1, lines: onLink(other, sample => sample.lag) },
    { name: 'Backlog', note: 'events', format: compact, least: 100, lines: onLink(sender, sample => sample.backlog) },
    { name: 'Time to drain', format: drain, units, least: 10, lines: onLink(sender, (sample, name) => cluster.drainSeconds(name, sample)) },
    { name: 'Writes', note: 'a second', format: compact, least: 10, lines: inEach('writes') },
    { name: 'Write p99', note: 'slowest node, without remote writes', format: duration, least: 0.01, lines: inEach('writeP99') },
    { name: 'Read p99', note: 'slowest node, without remote tokens', format: duration, least: 0.001, lines: inEach('readP99') },
  ].map(chart);
}
