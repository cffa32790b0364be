// Puts a caller's text into URLs and headers, so that it stays text, and refuses what would drop a guard.

import { InvalidError, TooLargeError } from "./errors.js";

const requestBytes = 6 << 20;
const longestText = 15 << 10; // a cursor of the feed
const loneSurrogate = /\p{Surrogate}/u;
const plain = /^[!-~]+$/;
// biome-ignore lint/suspicious/noControlCharactersInRegex: It is there to find them.
const unfitForHeader = /[\x00-\x1f\x7f]|^ | $|^$/;

function text(what: string, value: unknown): string {
  if (typeof value !== "string") throw new InvalidError(`${what} must be a string, not ${typeof value}`);
  if (value.length > longestText) throw new InvalidError(`${what} is too long, at ${value.length} characters`);
  if (loneSurrogate.test(value)) throw new InvalidError(`${what} is not Unicode: it has half of a surrogate pair`);
  return value;
}

/** Returns a name as one step of a path. Those that are refused would lead to another path. */
export function segment(what: string, name: string): string {
  if (name === "" || name === "." || name === "..") throw new InvalidError(`${what} cannot be empty, "." or ".."`);
  return encodeURIComponent(text(what, name));
}

/** Returns a header's value with one character for each byte of its UTF-8, which is how Node sends it. */
export function header(what: string, value: string): string {
  if (plain.test(text(what, value))) return value;
  if (unfitForHeader.test(value)) {
    throw new InvalidError(`${what} cannot be empty, have a control character, or begin or end with a space`);
  }
  return Buffer.from(value).toString("latin1");
}

export type Parameters = Record<string, string | number | boolean | null | undefined>;

/** Returns the end of a URL. It leaves out parameters that are undefined, null or false. */
export function query(parameters: Parameters): string {
  const pairs = Object.entries(parameters)
    .filter(([, value]) => value !== undefined && value !== null && value !== false)
    .map(([name, value]) => `${name}=${encodeURIComponent(text(name, String(value)))}`);
  return pairs.length > 0 ? `?${pairs.join("&")}` : "";
}

/** Refuses a body on which a node would hang up, since that would look like a fault and be retried. */
export function bounded(body: string): Buffer {
  const bytes = Buffer.from(body);
  if (bytes.length > requestBytes) throw new TooLargeError(`a request may take ${requestBytes} bytes; split this one`);
  return bytes;
}

const guards = new Set(["epoch", "ifMatch", "ifAbsent", "if", "ifCurrent", "min", "max"]);

/** Refuses a misspelt option, and the undefined guard that comes of a read which found nothing. */
export function checkOptions(options: object, allowed: readonly string[]): void {
  for (const [name, value] of Object.entries(options)) {
    if (!allowed.includes(name)) throw new InvalidError(`there is no option ${name}; there are ${allowed.join(", ")}`);
    if (value == null && guards.has(name))
      throw new InvalidError(`${name} is ${value}; give it a value or leave it out`);
  }
}

/** Refuses an operation with an undefined member or condition, which JSON would leave out. */
export function checkOp(op: object): void {
  const { if: conditions }: { if?: object } = op ?? {};
  for (const [name, value] of [...Object.entries(op ?? {}), ...Object.entries(conditions ?? {})]) {
    if (value === undefined) throw new InvalidError(`${name} is undefined; give it a value or leave it out`);
  }
}

export function positive(timeoutMs: number): number {
  if (!(timeoutMs > 0)) throw new InvalidError(`timeoutMs must be above zero, not ${timeoutMs}`);
  return timeoutMs;
}
