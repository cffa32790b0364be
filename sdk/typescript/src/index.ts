/**
 * The client of Homeport.
 *
 * It gives each write an idempotency key, retries within a deadline, goes around dead nodes and regions, keeps to one
 * cluster, and reads its own writes.
 *
 * `client` has the methods, on top of `tokens`, which reads a session's own writes, and `routing`, which chooses nodes
 * and retries. That sends each attempt through `transport`. `api` has the types of the HTTP API.
 * The Python client has the same parts and rules.
 *
 * @module
 */

export type * as api from "./api.js";
export { Client } from "./client.js";
export * from "./errors.js";
export { Decimal } from "./json.js";
export type {
  AddOptions,
  CallOptions,
  ChangesOptions,
  CommitOptions,
  CreateTenantOptions,
  GetOptions,
  KeyedOptions,
  ListOptions,
  PageOptions,
  QueryOptions,
  RangeOptions,
  ReadOptions,
  RecordOptions,
  Region,
  ReplayOptions,
  StrandedOptions,
  TenantsOptions,
  ViewOptions,
  WriteOptions,
} from "./options.js";
export type * from "./results.js";
export type { FileSettings, Settings } from "./settings.js";
