// Numbers and times, for people.

const whole = new Intl.NumberFormat('en', { maximumFractionDigits: 0 });
const brief = new Intl.NumberFormat('en', { notation: 'compact', maximumSignificantDigits: 3 });
const clock = new Intl.DateTimeFormat('en', { month: 'short', day: 'numeric', hour: '2-digit', minute: '2-digit', second: '2-digit', hourCycle: 'h23', timeZone: 'UTC' });

export const count = n => whole.format(n);
export const compact = n => (n < 10_000 ? count(n) : brief.format(n));
export const plural = (n, noun, nouns = `${noun}s`) => `${count(n)} ${n === 1 ? noun : nouns}`;
/** A count that is only a lower bound unless it is complete. */
export const bounded = (n, complete) => (complete ? count(n) : n > 0 ? `At least ${count(n)}` : 'Not yet known');
export const title = text => text[0].toUpperCase() + text.slice(1);
/** Gives a capital to a first word of plain letters. A name such as east-1 stays as it is. */
export const sentence = text => text.replace(/^[a-z]+(?=[ ,']|$)/, title);
export const moment = unixMs => `${clock.format(unixMs)} UTC`;
export const gibibytes = bytes => `${brief.format(bytes / 2 ** 30)} GiB`;

export function duration(seconds) {
  const rounded = n => (n < 10 ? +n.toFixed(1) : Math.round(n));
  if (seconds === 0) return '0';
  if (seconds < 1) return `${rounded(seconds * 1000)} ms`;
  if (seconds < 120) return `${rounded(seconds)} s`;
  return seconds < 7200 ? `${rounded(seconds / 60)} min` : `${rounded(seconds / 3600)} h`;
}

export const since = unixMs => duration(Math.max(1, Math.round((Date.now() - unixMs) / 1000)));
