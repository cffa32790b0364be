// The three ways that tenants change hands. Each is an order to this region.

import { get, post, watch } from '../lib/api.js';
import { bound } from '../lib/cluster.js';
import { confirm } from '../lib/dialog.js';
import { h, redraw } from '../lib/dom.js';
import { bounded, count, duration, plural, title } from '../lib/format.js';
import { badge, fact, shown, trouble } from '../lib/parts.js';
import { statusFromPeers } from '../lib/peers.js';
import { aboutRegions, prose } from '../lib/words.js';

export function progress({ kind, state, done, total }) {
  const replays = kind === 'replay';
  return h('.progress', { class: state },
    h('progress', { max: total || 1, value: total ? done : +(state === 'done'), 'aria-label': replays ? 'Writes replayed' : 'Tenants moved' }),
    h('span', `${count(done)} of ${replays ? `${plural(total, 'write')} replayed` : plural(total, 'tenant')}`));
}

/** Gives an order, and returns a view of its operation. */
export async function follow(path, order, open) {
  const started = await post(path, order);
  const ended = new AbortController();
  const operation = watch(async () => {
    const latest = await get(`operations/${started.id}`);
    if (latest.state !== 'running') ended.abort();
    return latest;
  }, { everyMs: 250, signal: AbortSignal.any([open, ended.signal]) });
  return () => {
    const latest = operation.value ?? started;
    return h('.outcome', { role: 'status' },
      h('p.actions', badge(latest.state), h('span.aside', `Operation ${latest.id}`)),
      progress(latest),
      latest.detail && h('p', prose(`${latest.detail}.`)),
      latest.state === 'running' && h('p.aside', 'It goes on if you close this.'),
      trouble(operation.problem));
  };
}

export function move({ here, there }, chosen) {
  let tenants = chosen;
  const oninput = ({ target }) => {
    tenants = target.value.split(/[\s,]+/).filter(Boolean);
    redraw();
  };
  confirm(open => ({
    name: `Move ${chosen.length === 1 ? chosen[0] : 'tenants'} to ${title(there)}`,
    verb: 'Move',
    body: () => [
      h('p', `${title(there)} becomes home and owner. Writes pause for a moment while ${title(here)} hands over, and none is stranded.`),
      chosen.length !== 1 && h('label.field', `Tenants that ${title(here)} owns, one a line`,
        h('textarea', { rows: 6, spellcheck: 'false', oninput }, chosen.join('\n'))),
    ],
    ready: () => tenants.length > 0,
    act: () => follow('moves', { to: there, tenants }, open),
  }));
}

export function failback(cluster) {
  const { here, there } = cluster;
  confirm(open => ({
    name: `Fail back to ${title(there)}`,
    verb: 'Fail back',
    body: () => h('p', `${title(here)} hands back the ${plural(cluster.status.tenants_away, 'tenant')} whose home is ${title(there)}. `,
      'Each one’s writes pause for a moment, and none is stranded.'),
    act: () => follow('failbacks', { to: there }, open),
  }));
}

export function failover({ there }) {
  confirm(open => {
    // What is at risk grows while the operator reads, so the dry run is repeated.
    const plan = watch(() => post('failovers', { from: there, dry_run: true }).then(askDirectly).catch(problem => {
      throw Object.assign(problem, { uncertain: false });
    }), { everyMs: 3000, signal: open });
    const words = {
      confirm_down: `I have made sure that ${title(there)} is down, and not only cut off.`,
      witness_stopped: `The witness is dead, or has been restarted since ${title(there)} went down. It is not only frozen or cut off.`,
    };
    const given = {};
    const give = word => ({ target }) => {
      given[word] = target.checked;
      redraw();
    };
    const needed = () => Object.keys(words).filter(word => plan.value?.[`needs_${word}`] === true);
    return {
      name: `Take over from ${title(there)}`,
      verb: 'Take over',
      phrase: `take over from ${there}`,
      body: () => [
        shown(plan, dryRun),
        needed().map(word => h('label.check', h('input', { type: 'checkbox', checked: given[word] === true, onchange: give(word) }), words[word])),
      ],
      ready: () => Boolean(plan.fresh) && needed().every(word => given[word]),
      act: () => follow('failovers', { from: there, unix_ms: Date.now(), ...Object.fromEntries(needed().map(word => [word, given[word] === true])) }, open),
    };
  });
}

/** Asks the region that is to be taken over, if this one could not. A browser often reaches both sides of a cut. */
async function askDirectly(plan) {
  const status = !plan.events_counted
    && await statusFromPeers({ far: true, region: plan.from }).catch(() => undefined);
  if (!status) return plan;
  return {
    ...plan, from_alive: true, events_counted: status.shards_silent === 0, events_at_risk: Math.max(plan.events_at_risk, status.link.backlog_events),
    warnings: plan.from_alive ? plan.warnings : [`${plan.from} is alive, and only cut off: it has just answered this browser`, ...plan.warnings],
  };
}

function dryRun({ from, from_alive, tenants, events_at_risk, events_counted, seconds_at_risk, warnings, tenant_names }) {
  return h('.dry-run',
    h('p', 'This is a dry run. Nothing has changed yet.'),
    h('dl.facts', fact('Tenants that move', count(tenants)), fact('Events not sent', bounded(events_at_risk, events_counted)), fact('Writes at risk', bound(seconds_at_risk) === Infinity ? 'Any: the lag is unknown' : `The last ${duration(seconds_at_risk)}`)),
    h('p', `Whatever ${title(from)} acknowledged and has not sent will be stranded: undone, and kept in the ledger for you to replay or discard.`),
    warnings.map((warning, i) => h('p.notice', { class: from_alive && i === 0 ? 'bad' : 'warn' }, aboutRegions(`${warning}.`))),
    tenant_names.length > 0 && h('details',
      h('summary', tenant_names.length < tenants ? `The first ${count(tenant_names.length)} of the tenants` : 'Which tenants'),
      h('p.name', { tabindex: 0 }, tenant_names.join(', '))));
}
