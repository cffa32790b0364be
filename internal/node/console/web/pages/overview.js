// Both regions at a glance. First comes one sentence that says how things stand.

import { chart } from '../lib/chart.js';
import { other, regions } from '../lib/cluster.js';
import { h } from '../lib/dom.js';
import { compact, count, duration, plural, since, title } from '../lib/format.js';
import { badge, elsewhere, fact, regionName } from '../lib/parts.js';
import { aboutRegions, prose } from '../lib/words.js';
import { nodePanels } from './nodes.js';

export function overview({ cluster }) {
  const nodes = nodePanels(cluster);
  return () => [
    verdict(cluster),
    h('section.panel.map', { 'aria-label': 'Regions' }, region(cluster, 'east'), link(cluster), region(cluster, 'west'), shares(cluster)),
    h('section.panel.charts', { 'aria-label': 'Plots' }, charts(cluster)),
    nodes(),
  ];
}

const behind = lag => `${lag === Infinity ? 'an unknown time' : duration(lag)} behind`;

/** The page on which a runbook is carried out, and the words of the button that leads there. */
const ways = {
  'region-died': ['ownership', 'Failover and failback'],
  'tenants-in-transit': ['ownership', 'Failover and failback'],
  'possible-loss': ['ownership', 'See when'],
  reconciling: ['ledger', 'Open the ledger'],
};

/** The cluster is judged by the node, in package verdict. The page speaks for itself only when it has no verdict. */
function judged({ near, verdict, there }) {
  if (verdict.value) return verdict.value;
  const { problem } = near.status;
  if (problem?.code) {
    return { tone: 'bad', headline: 'This node gives no status.', advice: ['Its region may have lost its lease, or been taken over.'] };
  }
  if (problem) {
    return { tone: 'bad', headline: 'This node does not answer.', advice: ['That says nothing of its region. Any other node has the same console.'] };
  }
  if (verdict.problem) return { tone: 'warn', headline: 'This node gives no verdict.', advice: [verdict.problem.message] };
  return { headline: `Asking ${there}…`, advice: [] };
}

function concern(region, verb, text) {
  return h('li',
    h('span.aside', region === 'both' ? 'Both' : regionName(region), ` ${verb}`),
    h('span', prose(text.replace(/^(\w+): (.*)/, '$2 (`$1`)'))));
}

function concerns(cluster, current) {
  const items = current.map(({ region, text }) => {
    const verb = region === 'both' ? 'say' : cluster.side(region).status.fresh ? 'says' : 'is unheard';
    return concern(region, verb, text);
  });
  // Silence ends no alarm.
  for (const region of regions) {
    const { problem, value } = cluster.side(region).status;
    if (problem && value) items.push(...value.alarms.map(text => concern(region, 'last said', text)));
  }
  return items.length > 0 && h('ul.concerns', { 'aria-label': 'Needs attention' }, items);
}

export function verdict(cluster) {
  const { tone, headline, advice, runbook, concerns: current = [] } = judged(cluster);
  const [page, label] = ways[runbook] ?? [];
  return [
    h('header.heading.verdict', { class: tone },
      h('div', h('h1', aboutRegions(headline)), advice.map(line => h('p', aboutRegions(line))),
        tone === 'good' && h('p', 'Nothing needs attention.')),
      page && h('a.button', { href: `#/${page}` }, label)),
    concerns(cluster, current),
  ];
}

function region(cluster, name) {
  const { status, nodes, now, far } = cluster.side(name);
  const members = status.fresh && nodes.fresh;
  const known = (value, format) => (value === undefined ? null : format(value));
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
    ownedBy(cluster, name),
    h('dl.facts', status.problem ? fact('Last heard', status.at ? `${since(status.at)} ago` : 'Not since this page was opened') : facts));
}

/** Says whose count it is, and what it may lack, unless a serving region has just given it. */
function ownedBy(cluster, name) {
  const owned = cluster.owned(name);
  if (owned === undefined) return h('p.figure', h('strong', '–'), ' tenants owned');
  const [own, theirs] = [name, other(name)].map(each => cluster.side(each).status.fresh);
  const counter = own ?? theirs;
  const doubts = cluster.verdict.value?.taken_over === name ? [] : [
    !own && `, as ${title(other(name))} knows`,
    counter.shards_silent > 0 && ', in the shards that answer',
    counter.state === 'fenced' && !(own && theirs) && ', unless there has been a takeover',
  ];
  return h('p.figure', h('strong', count(owned)), owned === 1 ? ' tenant owned' : ' tenants owned', doubts);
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
    const owned = cluster.owned(name) ?? 0;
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
