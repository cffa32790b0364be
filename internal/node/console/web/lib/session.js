// The operator's token. It lasts as long as the tab, and leaves it only for a node of this cluster.

const stored = 'homeport.token';

export const session = Object.assign(new EventTarget(), {
  token: sessionStorage.getItem(stored),
  /** Why the operator was signed out, if not by choice. */
  refusal: '',
  /** The token's `name` and `role`, once the node has told them. */
  caller: undefined,
});

function change(token, refusal) {
  if (token) sessionStorage.setItem(stored, token);
  else sessionStorage.removeItem(stored);
  window.opener = null; // The tab that opened this one is never asked again, so signing out outlasts a reload.
  Object.assign(session, { token, refusal, caller: undefined }).dispatchEvent(new Event('change'));
}

export const signIn = token => change(token, '');
export const signOut = (refusal = '') => change(null, refusal);

export const mayChange = () => Boolean(session.caller) && session.caller.role !== 'reader';

// A page that Back restores has its old memory.
addEventListener('pageshow', () => {
  const token = sessionStorage.getItem(stored);
  if (token !== session.token) change(token, '');
});

/** A browser records an address before any script can change it. So a link that has a token signs nobody in. */
export function refuseTokenInLink() {
  if (!location.hash.startsWith('#token=')) return;
  history.replaceState(null, '', '/#/');
  session.refusal = 'A link does not sign you in, since the browser’s history keeps it. Replace the token that it had.';
}

// Another node is another origin. Its tab gets the token once, by message, so that no address ever holds it.
const opened = new WeakMap();

/** Opens another node's console in a new tab. A token that came over TLS does not go on without it. */
export function openElsewhere(url) {
  const { origin, protocol } = new URL(url);
  const tab = window.open(url);
  if (tab && protocol === location.protocol) opened.set(tab, origin);
}

addEventListener('message', ({ source, origin, data }) => {
  if (data === 'token?' && opened.get(source) === origin) {
    opened.delete(source);
    source.postMessage({ token: session.token }, origin);
  } else if (source && source === window.opener && !session.token && typeof data?.token === 'string') {
    signIn(data.token);
  }
});
if (!session.token) window.opener?.postMessage('token?', '*');
