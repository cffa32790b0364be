// What reads and writes return.

import type * as api from "./api.js";

/** The result of an operation. An add's is its sum, which is a bigint only beyond 2^53, and a next's is its number. */
export type ResultOf<Op> = Op extends { add: string }
  ? { value: number | bigint }
  : Op extends { next: string }
    ? { value: number }
    : { value?: never };

/** The results of a commit. If its operations are written in place, each result has its own type. */
export type ResultsOf<Ops extends readonly api.Op[]> = { -readonly [I in keyof Ops]: ResultOf<Ops[I]> };

/** A write that was acknowledged. */
export interface Saved<Results = api.OpResult[]> {
  /** Names the write. Any client's read that has it as `after` shows the write. */
  token: string;
  /** Of every record that the write saved. */
  etag: string;
  epoch: number | bigint;
  seq: number;
  /** One for each operation. */
  results: Results;
}

/** A document, as a read found it. Its type is the caller's word, and is not checked. */
export interface StoredRecord<T = unknown> {
  key: string;
  value: T;
  etag: string;
  /** Names the tenant's last write that the read reflects. */
  token: string;
  /** The record may be of any age. Only a read with `acceptUnconfirmed` returns such a one. */
  unconfirmed: boolean;
}

/** Some records of a list, all as of one write. */
export interface Page<T = unknown> {
  items: StoredRecord<T>[];
  /** The cursor of the next page. Any page may be short or empty; only null marks the end. */
  next: string | null;
  token: string;
  epoch: number | bigint;
  seq: number;
  unconfirmed: boolean;
}
