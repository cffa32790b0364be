// A dialog that says what an order will do, takes the operator's word, and shows how it goes.

import { h, mount, redraw } from './dom.js';
import { onlyLooks, trouble } from './parts.js';
import { mayChange } from './session.js';

/**
 * `build` is given a signal that ends with the dialog, and returns:
 *   name, verb  its heading, and the words on its button
 *   body()      what will happen
 *   phrase      what must be typed first, if the order is dangerous
 *   ready()     whether all else that it needs is there
 *   act()       gives the order. It may return a view, which the dialog then shows instead of closing.
 */
export function confirm(build) {
  const open = new AbortController();
  const { name, verb, body, phrase, ready = () => true, act } = build(open.signal);
  const dialog = document.body.appendChild(document.createElement('dialog'));
  let typed = '', sending = false, problem, outcome;
  const allowed = () => mayChange() && !sending && ready() && (!phrase || typed === phrase);

  async function onsubmit(event) {
    event.preventDefault();
    if (!allowed()) return;
    [sending, problem] = [true, null];
    redraw();
    try {
      outcome = await act();
      if (!outcome) dialog.close();
    } catch (refusal) {
      problem = refusal;
    }
    sending = false;
    redraw();
    if (outcome) dialog.querySelector('button').focus();
  }
  const oninput = event => {
    typed = event.target.value.trim().toLowerCase();
    redraw();
  };
  const close = label => h('button', { type: 'button', onclick: () => dialog.close() }, label);
  const question = () => [
    h('div', body()),
    phrase && h('label.field', h('span', 'To go on, type ', h('strong.name', phrase)),
      h('input', { name: 'phrase', oninput, autocomplete: 'off', spellcheck: 'false' })),
    trouble(problem),
    !mayChange() && h('p.notice.warn', onlyLooks()),
    h('.actions', close(sending ? 'Close' : 'Cancel'), h('button', { class: phrase ? 'danger' : 'primary', disabled: !allowed() }, sending ? 'Working…' : verb)),
  ];
  const unmount = mount(dialog, () => h('form', { onsubmit, key: !outcome },
    h('h2', { id: 'dialog-name' }, name),
    outcome ? [outcome(), h('.actions', close('Close'))] : question()));

  dialog.setAttribute('aria-labelledby', 'dialog-name');
  dialog.onclose = () => {
    open.abort();
    unmount();
    dialog.remove();
  };
  dialog.showModal();
}
