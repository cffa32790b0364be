// Texts that differ must look different, however long they are and whatever they differ in.

const fewCharacters = 120;
const [leadIn, leadOut] = [20, 40];

const invisible = /(?![ \n])[\p{C}\p{Z}\p{Default_Ignorable_Code_Point}]/gu;
const escaped = unit => `\\u${unit.charCodeAt(0).toString(16).padStart(4, '0')}`;

/** Spells as JSON would the characters that look like a space or like nothing, or that reorder others. */
export const visible = text => text.replace(invisible, character => character.split('').map(escaped).join(''));

function firstDifference(a, b) {
  let i = 0;
  while (i < a.length && a[i] === b[i]) i++;
  return i;
}

/** Keeps what lies around each of some places, which are in order. */
function around(places, text) {
  let kept = '';
  let end = 0;
  for (const place of places.filter(each => each <= text.length)) {
    const start = Math.max(end, place - leadIn);
    kept += (start > end ? '…' : '') + text.slice(start, place + leadOut);
    end = place + leadOut;
  }
  return end < text.length ? `${kept}…` : kept;
}

/** Whether an excerpt may leave out some of a text, and so some of its differences. */
export const isLong = text => text?.length > fewCharacters;

/** Shortens long texts to their start and the places where any two of them part. One that is undefined stays so. */
export function excerpts(texts) {
  const distinct = [...new Set(texts)].filter(text => text !== undefined);
  const partings = distinct.flatMap((text, i) => distinct.slice(0, i).map(other => firstDifference(text, other)));
  const places = [0, ...partings].sort((a, b) => a - b);
  return texts.map(text => text && visible(isLong(text) ? around(places, text) : text));
}
