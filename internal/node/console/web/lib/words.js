// Text on the page. Users' text is never changed: what is copied from the page is what they wrote.

import { h } from './dom.js';
import { invisible } from './excerpts.js';
import { sentence, title } from './format.js';

const codePoint = character => `U+${character.codePointAt(0).toString(16).toUpperCase().padStart(4, '0')}`;

/** Users' text. The style sheet labels each character that cannot be seen, and keeps it from reordering others. */
export function exact(text) {
  const parts = [];
  let end = 0;
  for (const { 1: character, index } of text.matchAll(invisible)) {
    if (!character) continue;
    parts.push(text.slice(end, index), h('span.invisible', { 'data-code': codePoint(character) }, character));
    end = index + character.length;
  }
  return [...parts, text.slice(end)];
}

/** A key, or another name that a user chose. One click selects all of it. */
export const key = text => h('bdi.key', exact(text));

/** A browser's own copy would turn a no-break space into a plain one. */
export function copyKeyExactly(event) {
  const selection = getSelection();
  const range = selection.isCollapsed ? undefined : selection.getRangeAt(0);
  const keys = [...document.querySelectorAll('.key')].filter(each => range?.intersectsNode(each));
  if (keys.length !== 1 || keys[0].textContent.trim() !== range.toString().trim()) return;
  event.clipboardData.setData('text/plain', keys[0].textContent);
  event.preventDefault();
}

/** Undoes the escapes of Go's %q that a valid key can need. */
const unquoted = text => text.slice(1, -1).replace(/\\(u[\da-f]{4}|U00[\da-f]{6}|.)/g, (escape, code) => {
  if (code.length > 1) return String.fromCodePoint(parseInt(code.slice(1), 16));
  return '"\\'.includes(code) ? code : escape;
});

const commandOrQuotation = /(`[^`]*`|"(?:[^"\\]|\\.)*")/s;

function drawn(text, plain) {
  return sentence(text).split(commandOrQuotation).map((part, i) => {
    if (i % 2 === 0) return plain(part);
    return part[0] === '`' ? h('code', part.slice(1, -1)) : ['"', key(unquoted(part)), '"'];
  });
}

/** Words from the server. Its `commands` are set as code, and what it quotes is shown as the user wrote it. */
export const prose = text => drawn(text, part => part);

const regionNames = /(?<= )(?<!--\w+ )(east|west)(?=[ ,;']|\.( |$)|$)/g;

/** Prose that gives the regions their capitals. It is only for words that name no tenant, which may be called east. */
export const aboutRegions = text => drawn(text, part => part.replace(regionNames, title));
