// Picks the page from the address, and draws the frame around it.
// A page is a function that starts its requests and returns its view. Its signal ends when it is left.

import { Cluster, regions } from './lib/cluster.js';
import { h, mount, redraw } from './lib/dom.js';
import { compact, since, title } from './lib/format.js';
import { badge, elsewhere, empty, regionName } from './lib/parts.js';
import { refuseTokenInLink, session, signOut } from './lib/session.js';
import { copyKeyExactly } from './lib/words.js';
import { ledger } from './pages/ledger.js';
import { overview, verdict } from './pages/overview.js';
import { ownership } from './pages/ownership.js';
import { signInForm } from './pages/signin.js';
import { summary } from './pages/summary.js';
import { tenant } from './pages/tenant.js';
import { tenants } from './pages/tenants.js';

const sections = { overview, tenants, ownership, ledger };
const subpages = { tenants: tenant, ledger: summary };

let cluster, signedIn, page;

function route() {
  refuseTokenInLink();
  page?.visit.abort();
  document.querySelector('dialog')?.close();
  const [, first, name, search] = location.hash.match(/^#\/(\w*)\/?([^?]*)\??(.*)/) ?? [];
  const section = Object.hasOwn(sections, first) ? first : 'overview';
  const open = (name && subpages[section]) || sections[section];
  const visit = new AbortController();
  const parameters = Object.fromEntries(new URLSearchParams(search));
  page = { section, visit, view: session.token && open({ cluster, name, parameters, signal: visit.signal }) };
  redraw();
}

function begin() {
  signedIn?.abort();
  signedIn = new AbortController();
  cluster = session.token && new Cluster(signedIn.signal);
  route();
  document.querySelector('[autofocus]')?.focus();
}

const caller = ({ name, role }) => [h('span.name', name), ' ', badge(role)];

function masthead() {
  const { stranded_open: writes, creations_open: creations, stranded_complete: complete, deposed } =
    cluster.near.status.fresh ?? {};
  const open = writes + creations;
  const tally = open > 0 ? compact(open) + (complete ? '' : '+') : (deposed || cluster.near.status.problem) && '?';
  return h('header.masthead', h('div',
    h('a.brand', { href: '#/' }, h('img', { src: '/console/mark.svg', alt: '' }), 'Homeport'),
    h('nav', { 'aria-label': 'Sections' }, Object.keys(sections).map(section => h('a',
      { href: `#/${section}`, 'aria-current': section === page.section && 'page' },
      title(section), section === 'ledger' && tally && h('span.tally', tally)))),
    h('p', cluster.here && ['You are in ', regionName(cluster.here)], session.caller && [', as ', caller(session.caller)]),
    h('button.quiet', { onclick: () => signOut() }, 'Sign out')));
}

function silence() {
  const { problem, near: { status } } = cluster;
  const others = regions.map(region => cluster.anotherNode(region));
  return problem && h('.notice.bad.silence', { role: 'alert' },
    h('p', h('strong', problem.message), status.problem && status.at && ` What follows is ${since(status.at)} old.`),
    h('.actions', others.map(node => elsewhere(node, `Go on at ${node?.name}`))));
}

function content() {
  if (cluster.status) return page.view();
  return cluster.verdict.value ? verdict(cluster) : !cluster.problem && empty('Loading…');
}

function view() {
  document.title = [session.token && title(page.section), cluster?.here && title(cluster.here), 'Homeport'].filter(Boolean).join(' · ');
  if (!session.token) return signInForm();
  return [masthead(), h('main', { key: page.visit, tabindex: -1 }, silence(), content())];
}

session.addEventListener('change', begin);
addEventListener('hashchange', () => {
  route();
  scrollTo(0, 0);
  document.querySelector('main').focus({ preventScroll: true });
});
addEventListener('copy', copyKeyExactly);
addEventListener('keydown', event => {
  const search = document.querySelector('input[type=search]');
  if (event.key === '/' && search && !event.target.closest('input:not([type=checkbox]), textarea, dialog')) {
    event.preventDefault();
    search.select();
  }
});
begin();
mount(document.getElementById('console'), view);
