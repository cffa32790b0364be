// The options of the client's methods, and their names, by which a misspelt one is refused.

import type * as api from "./api.js";

export type Region = "east" | "west";

export interface CallOptions {
  /** The time for all attempts, in place of the client's. An iterator has that long for each page. */
  timeoutMs?: number | undefined;
  /** Ends the call with the signal's reason. A write that may have been applied ends with an AbortedError. */
  signal?: AbortSignal | undefined;
}
export const callOptions = ["timeoutMs", "signal"];

export interface ViewOptions extends CallOptions {
  /** Return an answer of any age, marked `unconfirmed`, if no region that holds its lease can be reached. */
  acceptUnconfirmed?: boolean | undefined;
}
const viewOptions = [...callOptions, "acceptUnconfirmed"];

export interface ReadOptions extends ViewOptions {
  /** Show at least this token's write, in place of the session's own. */
  after?: string | undefined;
}
export const readOptions = [...viewOptions, "after"];

export interface GetOptions extends ReadOptions {
  /** Show every write that anybody had acknowledged before the read began. It fails if the owner cannot be asked. */
  latest?: boolean | undefined;
}
export const getOptions = [...readOptions, "latest"];

export interface ListOptions extends GetOptions {
  reverse?: boolean | undefined;
  /** All pages are as of one write. A pause of 30 s between two may throw TrimmedError; then begin again. */
  snapshot?: boolean | undefined;
}
const listOptions = [...getOptions, "reverse", "snapshot"];

export interface RangeOptions extends ListOptions {
  prefix?: string | undefined;
  /** Only this key and greater ones. */
  start?: string | undefined;
  /** Only keys less than this. */
  end?: string | undefined;
}
export const rangeOptions = [...listOptions, "prefix", "start", "end"];

export interface QueryOptions extends ListOptions {
  /** The values of the index's first fields. */
  eq?: readonly unknown[] | undefined;
  /** Only this value of the next field, and greater ones. Null is no bound. */
  start?: unknown;
  /** Only values less than this. */
  end?: unknown;
}
export const queryOptions = [...listOptions, "eq", "start", "end"];

export interface PageOptions {
  /** The most records in the page: 100 by default, and up to 1,000. */
  limit?: number | undefined;
  /** The `next` of the page before. */
  cursor?: string | undefined;
}
export const pageOptions = ["limit", "cursor"];

export interface TenantsOptions extends ViewOptions {
  owner?: Region | undefined;
}
export const tenantsOptions = [...viewOptions, "owner"];

export interface KeyedOptions extends CallOptions {
  /** Makes the write once, even if another call repeats it. By default each call draws its own. */
  idempotencyKey?: string | undefined;
}
export const keyedOptions = [...callOptions, "idempotencyKey"];

export interface CreateTenantOptions extends KeyedOptions {
  home: Region;
  indexes?: Record<string, api.IndexDefinition> | undefined;
}
export const createTenantOptions = [...keyedOptions, "home", "indexes"];

export interface WriteOptions extends KeyedOptions {
  /** `safe` answers only once no automatic failover can strand the write, and `both` once both regions have it. */
  durability?: "safe" | "both" | undefined;
  /** Write only while the tenant has this epoch. */
  epoch?: number | bigint;
}
export const writeOptions = [...keyedOptions, "durability", "epoch"];

export interface CommitOptions extends WriteOptions {
  /** Items of the ledger that this commit closes. */
  resolves?: readonly string[] | undefined;
}
export const commitOptions = [...writeOptions, "resolves"];

export interface RecordOptions extends WriteOptions {
  /** Only if the record has this ETag, or exists at all if it is `*`. */
  ifMatch?: string;
  ifAbsent?: boolean;
  /** Only if the record holds each value at its JSON Pointer, as in `{ "/status": "open" }`. */
  if?: Record<string, unknown>;
}
export const recordOptions = [...writeOptions, "ifMatch", "ifAbsent", "if"];

export interface AddOptions extends RecordOptions {
  /** The least sum allowed. */
  min?: number | bigint;
  max?: number | bigint;
}
export const addOptions = [...recordOptions, "min", "max"];

export interface StrandedOptions extends ViewOptions {
  tenant?: string | undefined;
  state?: "open" | "replayed" | "discarded" | "superseded" | undefined;
  kind?: "write" | "creation" | "any" | undefined;
  /** Wait until no more items can be on their way, and throw UnavailableError at the deadline. */
  complete?: boolean | undefined;
}
export const strandedOptions = [...viewOptions, "tenant", "state", "kind", "complete"];

export interface ReplayOptions extends CallOptions {
  /** Replay even over records that have changed since. It passes no guard. */
  force?: boolean | undefined;
  /** The item's `current_digest`: replay only over the documents that were shown with it. */
  ifCurrent?: string;
}
export const replayOptions = [...callOptions, "force", "ifCurrent"];

export interface ChangesOptions extends CallOptions {
  /** The `next` of the last page that was applied. Without one, every tenant starts with a `reset`. */
  cursor?: string | undefined;
  tenant?: string | undefined;
  /** `[i, n]`: only one of n parts of the tenants, counted from 0. */
  partition?: readonly [number, number] | undefined;
  /** If false, end at the first page that is `caught_up`, and throw once `timeoutMs` has passed without an item. */
  follow?: boolean | undefined;
  /** Without a cursor: the first page is empty, and only writes made after it follow. */
  fromNow?: boolean | undefined;
  /** `fail` throws TrimmedError in place of a reset for writes that the logs no longer have. */
  gap?: "reset" | "fail" | undefined;
}
export const changesOptions = [...callOptions, "cursor", "tenant", "partition", "follow", "fromNow", "gap"];

type FieldOf<Op> = Op extends unknown ? keyof Op : never;
type Misspelt<Op> = Exclude<FieldOf<Op>, FieldOf<api.Op>>;

/** Makes a field that no operation has a type error. TypeScript does not check that in an argument whose type it infers. */
export type WellSpelt<Op> = [Misspelt<Op>] extends [never] ? unknown : { noSuchField: Misspelt<Op> };
