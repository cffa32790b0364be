// What reads and writes return.

import type * as api from "./api.js";

/** A write that was acknowledged. */
export interface Saved {
  /** Names the write. Any client's read that has it as `after` shows the write. */
  token: string;
  /** Of every record that the write saved. */
  etag: string;
  epoch: number | bigint;
  seq: number;
  /** One for each operation. That of an add or a next is `{ value: NUMBER }`. */
  results: api.OpResult[];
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
