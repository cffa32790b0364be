// A small plot of the last minutes, with a line for each region.

import { historySeconds } from './cluster.js';
import { h, redraw } from './dom.js';
import { duration } from './format.js';

// A line is broken where its region did not answer for this long.
const gapMs = 3500;

/** Where the pointer is, from 0 to 1. All plots share it, and show their values for that moment. */
let pointed = null;

function point(event) {
  const { left, width } = event.currentTarget.getBoundingClientRect();
  pointed = event.type === 'pointerleave' ? null : (event.clientX - left) / width;
  redraw();
}

/** The top of a plot: a round number of the largest of the units that fits. */
function roundUp(value, units) {
  const unit = units.findLast(each => each <= value) ?? 1;
  const magnitude = unit * 10 ** Math.floor(Math.log10(value / unit));
  return [1, 2, 4, 6, 10].find(step => step * magnitude >= value) * magnitude;
}

/** Splits points into runs that can be joined by a line. */
function runs(points, belongs) {
  const all = [];
  points.forEach(([at, value], i) => {
    if (!belongs(value)) return;
    if (!belongs(points[i - 1]?.[1]) || at - points[i - 1][0] > gapMs) all.push([]);
    all.at(-1).push([at, value]);
  });
  return all;
}

/** Each of the lines is {region, label, points: [[unixMs, value]]}. `least` keeps noise from filling the plot. */
export function chart({ name, note, format, units = [], least, lines }) {
  const now = Date.now();
  const oldest = Math.min(...lines.map(line => line.points[0]?.[0] ?? now));
  const spanMs = 1000 * ([60, 120, 300].find(seconds => now - oldest < seconds * 1200) ?? historySeconds);
  const x = at => (100 - (now - at) / spanMs * 100).toFixed(2);
  const visible = lines.flatMap(line => line.points).filter(([at, value]) => at > now - spanMs && Number.isFinite(value));
  const top = roundUp(Math.max(least, ...visible.map(([, value]) => value)), units);
  const y = value => (100 - value / top * 100).toFixed(1);
  const readAt = now - (1 - (pointed ?? 1)) * spanMs;

  const reading = ({ region, label, points }) => {
    const [, value] = points.findLast(([at]) => at <= readAt && at > readAt - gapMs) ?? [];
    return h('div', { class: region }, h('dt', label), h('dd', value === undefined ? '–' : format(value)));
  };
  const drawing = ({ region, points }) => runs(points, Number.isFinite).map(run => {
    const line = `M${run.map(([at, value]) => `${x(at)},${y(value)}`).join('L')}`;
    return [h('path.area', { class: region, d: `${line}V100H${x(run[0][0])}Z` }), h('path.line', { class: region, d: line })];
  });
  const offTheScale = ({ region, points }) => runs(points, value => value === Infinity)
    .map(run => h('path.endless', { class: region, d: `M${x(run[0][0])},0H${x(run.at(-1)[0])}V100H${x(run[0][0])}Z` }));
  return h('figure.chart',
    h('figcaption', h('h3', name, ' ', h('span.aside', note)), h('dl', lines.map(reading))),
    h('.plot', { 'aria-hidden': 'true', onpointermove: point, onpointerleave: point },
      h('span.top', format(top)),
      h('svg', { viewBox: '0 -2 100 104', preserveAspectRatio: 'none' },
        h('path.grid', { d: 'M0,0H100M0,50H100M0,100H100' }),
        pointed !== null && h('path.cursor', { d: `M${pointed * 100},0V100` }),
        lines.map(offTheScale), lines.map(drawing)),
      h('.axis', h('span', `${duration(spanMs / 1000)} ago`), h('span', pointed === null ? 'now' : `at ${duration(Math.round((now - readAt) / 1000))} ago`))));
}
