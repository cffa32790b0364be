// What a call can throw: a class for each code of the API, and four for what the client finds itself.

import type * as api from "./api.js";

/** A call has failed, through all its retries. */
export class HomeportError extends Error {
  static readonly code: string = "";

  /** The API's code, such as `precondition_failed`. */
  readonly code: string;
  readonly detail: string;
  /** The whole refusal as the node sent it. It is undefined if the error is the client's own. */
  readonly problem: api.Problem | undefined;
  /** Some attempt at the write may have been applied, or may yet be. That can be so with any code. */
  outcomeUnknown = false;
  /** The write's key. Repeat the write with it, within the hour, to have it made exactly once. */
  idempotencyKey: string | undefined;
  /** Finds the refused attempt in the servers' logs and spans. It is undefined if no node has answered. */
  requestId: string | undefined;
  /** The refusal came from a region that may have been taken over. */
  unconfirmed = false;

  constructor(detail: string, options: ErrorOptions & { problem?: api.Problem } = {}) {
    const code = options.problem?.code ?? new.target.code;
    super(`${code}: ${detail}`, options);
    this.name = new.target.name;
    this.code = code;
    this.detail = detail;
    this.problem = options.problem;
  }
}

/** A condition or a bound does not hold. */
export class PreconditionFailedError extends HomeportError {
  static override readonly code = "precondition_failed";

  /** Each operation of the commit that its record does not allow. */
  get failed(): api.FailedOp[] {
    return this.problem?.failed ?? [];
  }
}

/** The request is malformed. */
export class InvalidError extends HomeportError {
  static override readonly code = "invalid";
}

/** The bearer token is unknown or revoked. */
export class UnauthenticatedError extends HomeportError {
  static override readonly code = "unauthenticated";
}

/** The credential does not allow the call. */
export class ForbiddenError extends HomeportError {
  static override readonly code = "forbidden";
}

/** There is no such tenant. */
export class TenantNotFoundError extends HomeportError {
  static override readonly code = "tenant_not_found";
}

/** There is no such record or item. */
export class NotFoundError extends HomeportError {
  static override readonly code = "not_found";
}

/** The tenant has another epoch than the write named. */
export class StaleEpochError extends HomeportError {
  static override readonly code = "stale_epoch";
}

/** The idempotency key was used for another write. */
export class IdempotencyMismatchError extends HomeportError {
  static override readonly code = "idempotency_mismatch";
}

/** The present state does not allow the call. */
export class ConflictError extends HomeportError {
  static override readonly code = "conflict";
}

/** A takeover has undone a write of this session, and the ledger will have it. The next read shows what survived. */
export class StrandedError extends HomeportError {
  static override readonly code = "stranded";
}

/** A write of this session was lost with a region's disks. The next read shows what survived. */
export class LostError extends HomeportError {
  static override readonly code = "lost";
}

/** What the cursor points at is no longer kept. */
export class TrimmedError extends HomeportError {
  static override readonly code = "trimmed";
}

/** The request is over a limit. */
export class TooLargeError extends HomeportError {
  static override readonly code = "too_large";
}

/** The cluster shed the request until the deadline. */
export class OverloadedError extends HomeportError {
  static override readonly code = "overloaded";
}

/** The region that owns the tenant cannot be reached. */
export class OwnerUnreachableError extends HomeportError {
  static override readonly code = "owner_unreachable";
}

/** No region that was reached may write. */
export class FencedError extends HomeportError {
  static override readonly code = "fenced";
}

/** No region that was reached has the write that the read must show. */
export class NotCaughtUpError extends HomeportError {
  static override readonly code = "not_caught_up";
}

/** No node could answer before the deadline. */
export class UnavailableError extends HomeportError {
  static override readonly code = "unavailable";
}

/** A disk is nearly full. */
export class DiskFullError extends HomeportError {
  static override readonly code = "disk_full";
}

/** The write would take its tenant past its quota. */
export class QuotaExceededError extends HomeportError {
  static override readonly code = "quota_exceeded";
}

/** Only a region that may have been taken over has answered. Pass `acceptUnconfirmed` to read what it has. */
export class UnconfirmedError extends HomeportError {
  static override readonly code = "unconfirmed";
}

/** No address that the client has is a node of its cluster. */
export class WrongClusterError extends HomeportError {
  static override readonly code = "wrong_cluster";
}

/** The client was closed before the call had ended. */
export class ClosedError extends HomeportError {
  static override readonly code = "closed";
}

/**
 * The call's signal has ended a write that may have been applied. The signal's reason is the `cause`, and gives this
 * its `name`. Any other call throws the reason itself, which many calls may share.
 */
export class AbortedError extends HomeportError {
  static override readonly code = "aborted";
}
