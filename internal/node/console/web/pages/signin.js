import { h } from '../lib/dom.js';
import { trouble } from '../lib/parts.js';
import { session, signIn } from '../lib/session.js';

function onsubmit(event) {
  event.preventDefault();
  signIn(event.target.elements.token.value.trim());
}

export function signInForm() {
  return h('main.sign-in', h('form.panel', { onsubmit },
    h('h1.brand', h('img', { src: '/console/mark.svg', alt: '' }), 'Homeport'),
    h('label.field', 'An admin’s token, or a reader’s',
      h('input', { type: 'password', name: 'token', required: true, pattern: '\\s*[!-~]+\\s*', autofocus: true, autocomplete: 'current-password' })),
    trouble(session.refusal && { message: session.refusal }),
    h('button.primary', 'Sign in'),
    h('p.aside', 'It is kept until you close this tab. A local cluster has one in ', h('code', 'cluster.json'), '.')));
}
