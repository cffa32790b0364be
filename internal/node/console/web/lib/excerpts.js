// Texts that differ must look different, however long they are and whatever they differ in.

const fewCharacters = 120;
const [leadIn, leadOut] = [20, 40];

/**
 * Its group has a character that looks like a space or like nothing, or that reorders others. It passes over a whole
 * emoji, whose joiners and selectors do show.
 */
export const invisible =
  /(?=[^\0-\x7f]|.\ufe0f)\p{RGI_Emoji}|((?![ \n])[\p{C}\p{Z}\p{Default_Ignorable_Code_Point}])/gv;
const escaped = unit => `\\u${unit.charCodeAt(0).toString(16).padStart(4, '0')}`;

/** Spells the invisible characters of some JSON as escapes, which leaves its value the same. */
export const visible = json =>
  json.replace(invisible, (emoji, character) => (character ? character.split('').map(escaped).join('') : emoji));

const graphemes = new Intl.Segmenter();

function firstDifference(a, b) {
  let i = 0;
  while (i < a.length && a[i] === b[i]) i++;
  return i;
}

/** Keeps the whole characters that lie around each of some places, which are in order. */
function around(places, text) {
  const characters = graphemes.segment(text);
  let kept = '';
  let end = 0;
  for (const place of places.filter(each => each <= text.length)) {
    const start = Math.max(end, characters.containing(Math.max(0, place - leadIn)).index);
    const last = characters.containing(Math.min(text.length, place + leadOut) - 1);
    const stop = last.index + last.segment.length;
    kept += (start > end ? '…' : '') + text.slice(start, stop);
    end = stop;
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
