// Each region's nodes, those that need attention first.

import { regions } from '../lib/cluster.js';
import { h, redraw } from '../lib/dom.js';
import { count, gibibytes, plural } from '../lib/format.js';
import { badge, empty, panel, regionName, table } from '../lib/parts.js';

const fewNodes = 12;

const down = node => node.state === 'down';
const behind = node => !down(node) && node.copies_behind > 0;
const filling = node => !down(node) && node.disk_free_bytes < node.disk_total_bytes / 10;
const urgency = node => 4 * down(node) + 2 * filling(node) + behind(node);

const row = node => [
  h('span.name', node.name), badge(node.state),
  [behind(node) && h('span.warn', `${count(node.copies_behind)} behind, of `), count(node.copies)], count(node.leaders),
  h('span', { class: filling(node) && 'warn' }, node.disk_total_bytes ? gibibytes(node.disk_free_bytes) : '–'),
];

export function nodePanels(cluster) {
  const whole = new Set();
  const list = (region, nodes) => {
    const sorted = nodes.toSorted((a, b) => urgency(b) - urgency(a) || a.name.localeCompare(b.name, 'en', { numeric: true }));
    const cut = !whole.has(region) && nodes.length > fewNodes;
    const onclick = () => {
      whole.add(region);
      redraw();
    };
    return [
      table(['Node', 'State', '#Replicas', '#Leads', '#Disk free'], (cut ? sorted.slice(0, fewNodes) : sorted).map(row)),
      cut && h('button.quiet', { onclick }, `Show all ${plural(nodes.length, 'node')}`),
    ];
  };
  return () => h('.columns', regions.map(region => {
    const { status, nodes } = cluster.side(region);
    const problem = status.problem ?? nodes.problem;
    return panel([regionName(region), ' nodes'], problem || !nodes.value ? empty(problem?.message ?? 'Loading…') : list(region, nodes.value));
  }));
}
