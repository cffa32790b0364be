// JSON that changes no value, so that any document can be read, edited and saved again.
//
// Node 20's JSON cannot show a number's text. So such a number is read as a string that begins with a random mark,
// which no document can have been written to contain.

import { randomUUID } from "node:crypto";
import { InvalidError, UnavailableError } from "./errors.js";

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
const plainDepth = 100;
// Far beyond what a node takes. It ends a toJSON that makes new objects for ever.
const greatestDepth = 100_000;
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

function unmarked(value: unknown): unknown {
  if (typeof value !== "string" || !value.startsWith(mark)) return value;
  const text = value.slice(mark.length);
  return integer.test(text) ? BigInt(text) : new Decimal(text);
}

/** Parses JSON. An integer beyond 2^53 becomes a bigint, and any other number that would change a Decimal. */
export function decode(text: string): unknown {
  try {
    return parse(text);
  } catch (cause) {
    throw new UnavailableError(`the answer is not JSON: ${cause}`, { cause });
  }
}

function parse(text: string): unknown {
  if (!mayBeInexact.test(text)) return JSON.parse(text);
  const guarded = text.replace(stringOrNumber, (t) => (t[0] === '"' || isExact(t) ? t : `"${mark}${t}"`));
  if (guarded.length === text.length) return JSON.parse(text);
  // A reviver would recurse, and a document may be nested 10,000 deep.
  const root = [JSON.parse(guarded)];
  const holders: object[] = [root];
  for (let holder = holders.pop(); holder; holder = holders.pop()) {
    for (const [name, value] of Object.entries(holder)) {
      if (typeof value === "object" && value !== null) holders.push(value);
      else (holder as Record<string, unknown>)[name] = unmarked(value);
    }
  }
  return root[0];
}

/** Returns a value's JSON, or throws InvalidError if any part of it has none. An undefined member is left out. */
export function encode(value: unknown): string {
  try {
    return isPlain(value, plainDepth) ? JSON.stringify(value) : spell(value);
  } catch (cause) {
    throw new InvalidError(`the request is not JSON: ${cause}`, { cause });
  }
}

/** Whether JSON.stringify, which is much the quicker, writes a value as it is. */
function isPlain(value: unknown, depth: number): boolean {
  if (typeof value === "number") return Number.isFinite(value) && !Object.is(value, -0);
  if (typeof value !== "object") return typeof value === "string" || typeof value === "boolean";
  if (value === null) return true;
  if (depth === 0 || hasToJSON(value)) return false;
  if (Array.isArray(value)) {
    for (const item of value) if (!isPlain(item, depth - 1)) return false;
    return true;
  }
  if (Object.getPrototypeOf(value) !== Object.prototype) return false;
  for (const name in value) {
    const member = (value as Record<string, unknown>)[name];
    if (member !== undefined && !isPlain(member, depth - 1)) return false;
  }
  return true;
}

function hasToJSON(value: object): value is { toJSON(name: string): unknown } {
  return typeof (value as { toJSON?: unknown }).toJSON === "function";
}

/** Returns what an object's toJSON gives. That of an invalid date gives null, which a merge would take for a delete. */
function converted(value: unknown, name: string): unknown {
  if (typeof value !== "object" || value === null || value instanceof Decimal || !hasToJSON(value)) return value;
  const form = value.toJSON(name);
  if (form == null) throw new TypeError(`the toJSON of ${value} gives ${form}`);
  return form;
}

/** Returns the JSON of a value that holds no others, and undefined for an array or an object. */
function scalar(value: unknown): string | undefined {
  if (value === null || typeof value === "string" || typeof value === "boolean") return JSON.stringify(value);
  if (typeof value === "bigint" || value instanceof Decimal) return String(value);
  if (typeof value === "number") {
    if (!Number.isFinite(value)) throw new TypeError(`${value} is not a JSON number`);
    return Object.is(value, -0) ? "-0" : String(value);
  }
  const kind = Object.prototype.toString.call(value).slice("[object ".length, -1);
  if (kind !== "Array" && kind !== "Object") throw new TypeError(`a value of the kind ${kind} has no JSON form`);
  return undefined;
}

/** An array or an object that is being written. */
interface Open {
  given: unknown;
  isArray: boolean;
  members: Iterator<[string | number, unknown]>;
  separator: string;
}

/** Writes any value, with no recursion. */
function spell(root: unknown): string {
  let text = "";
  const path: Open[] = [];
  const onPath = new Set<unknown>();

  function begin(given: unknown, name: string): void {
    const value = converted(given, name);
    const whole = scalar(value);
    if (whole !== undefined) {
      text += whole;
      return;
    }
    if (onPath.has(given) || path.length > greatestDepth) throw new TypeError("it holds itself, or is nested too deep");
    onPath.add(given);
    const isArray = Array.isArray(value);
    const members = isArray ? value.entries() : Object.entries(value as object).values();
    path.push({ given, isArray, members, separator: "" });
    text += isArray ? "[" : "{";
  }

  begin(root, "");
  for (let open = path.at(-1); open; open = path.at(-1)) {
    const next = open.members.next();
    if (next.done) {
      text += open.isArray ? "]" : "}";
      onPath.delete(open.given);
      path.pop();
      continue;
    }
    const [name, member] = next.value;
    if (member === undefined && !open.isArray) continue;
    text += open.isArray ? open.separator : `${open.separator}${JSON.stringify(name)}:`;
    open.separator = ",";
    begin(member, String(name));
  }
  return text;
}
