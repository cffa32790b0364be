// JSON that changes no number, so that a document can be read, edited and saved again.
//
// Node 20's JSON can neither show a number's text nor write a given one. So such a number crosses it as a string that
// begins with a random mark, which no document can have been written to contain.

import { randomUUID } from "node:crypto";
import { InvalidError } from "./errors.js";

const numeral = /^(-?)(0|[1-9]\d*)(?:\.(\d+))?(?:[eE]([+-]?\d+))?$/;

/** A JSON number that is kept as its text. The client reads one wherever a `number` would change a fraction. */
export class Decimal {
  constructor(readonly text: string) {
    if (!numeral.test(text)) throw new InvalidError(`${text} is not a JSON number`);
  }

  toString(): string {
    return this.text;
  }
}

const mark = randomUUID();
const marked = new RegExp(`"${mark}([^"]+)"`, "g");
// A double keeps any number of up to 15 digits that has no exponent.
const mayBeInexact = /(?:^|[:,[])\s*-?\d(?:[\d.]{15}|[\d.]*[eE])/;
const stringOrNumber = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;
const integer = /^-?\d+$/;

/** Returns one spelling for all numerals of one value. */
function canonical(text: string): string {
  const [, sign, whole, fraction = "", exponent = "0"] = numeral.exec(text) ?? [];
  if (whole === undefined) return text;
  const digits = (whole + fraction).replace(/^0+/, "");
  let end = digits.length;
  while (digits[end - 1] === "0") end--;
  return end === 0 ? "0" : `${sign}${digits.slice(0, end)}e${Number(exponent) - fraction.length + digits.length - end}`;
}

function isExact(text: string): boolean {
  const near = Number(text);
  if (integer.test(text)) return Number.isSafeInteger(near);
  return String(near) === text || canonical(String(near)) === canonical(text);
}

function unmark(_key: string, value: unknown): unknown {
  if (typeof value !== "string" || !value.startsWith(mark)) return value;
  const text = value.slice(mark.length);
  return integer.test(text) ? BigInt(text) : new Decimal(text);
}

/** Parses JSON. An integer beyond 2^53 becomes a bigint, and any other number that would change a Decimal. */
export function decode(text: string): unknown {
  if (!mayBeInexact.test(text)) return JSON.parse(text);
  const guarded = text.replace(stringOrNumber, (t) => (t[0] === '"' || isExact(t) ? t : `"${mark}${t}"`));
  return JSON.parse(guarded, guarded.length === text.length ? undefined : unmark);
}

function isWide(value: unknown): boolean {
  return typeof value === "bigint" || value instanceof Decimal;
}

/**
 * Reports whether a value has a number that needs the mark, and refuses what JSON.stringify would quietly save as null
 * or {}. A replacer could do this too, but would double the time for every document.
 */
function inspect(value: unknown): boolean {
  if (typeof value === "number" && !Number.isFinite(value)) throw new TypeError(`${value} is not a JSON number`);
  if (isWide(value)) return true;
  if (typeof value !== "object" || value === null) return false;
  if (value instanceof Map || value instanceof Set) throw new TypeError("a Map or a Set has no JSON form");
  if ("toJSON" in value && typeof value.toJSON === "function") return true; // Its result may have such a number.
  let found = false;
  if (Array.isArray(value)) for (const item of value) found = inspect(item) || found;
  else for (const name in value) found = inspect((value as Record<string, unknown>)[name]) || found;
  return found;
}

export function encode(value: unknown): string {
  try {
    const replacer = inspect(value) ? (_: string, v: unknown) => (isWide(v) ? `${mark}${v}` : v) : undefined;
    const text: string | undefined = JSON.stringify(value, replacer);
    if (text === undefined) throw new TypeError(`${typeof value} has no JSON form`);
    return replacer ? text.replace(marked, "$1") : text;
  } catch (cause) {
    throw new InvalidError(`the request is not JSON: ${cause}`, { cause });
  }
}
