import { ErrorCode } from "./generated/kiwara/v1/gateway_pb.js";
import { ResultCode } from "./generated/kiwara/v1/records_pb.js";
import type { Result } from "./result.js";

/** A refused request or envelope. `code` is stable, and `retryAfterMs` accompanies OVERLOADED. */
export class GatewayError extends Error {
  override readonly name = "GatewayError";
  readonly code: ErrorCode;
  readonly retryAfterMs: number;

  constructor({ code = ErrorCode.UNSPECIFIED, message = "", retryAfterMs = 0 } = {}) {
    super(`${ErrorCode[code]?.toLowerCase()}: ${message}`);
    this.code = code;
    this.retryAfterMs = retryAfterMs;
  }

  /** Whether another gateway, or a later attempt, may succeed. */
  get isTransient(): boolean {
    return [ErrorCode.UNAVAILABLE, ErrorCode.OVERLOADED, ErrorCode.INTERNAL].includes(this.code);
  }
}

export function createUnavailableError(message: string): GatewayError {
  return new GatewayError({ code: ErrorCode.UNAVAILABLE, message });
}

/** The gateway's refusal. The client anticipates it, because such a key gets no subkeys to seal with. */
export function createReadOnlyKeyError(): GatewayError {
  const message = "the trader has authenticated with a read-only key";
  return new GatewayError({ code: ErrorCode.PERMISSION_DENIED, message });
}

export type FailureStatus =
  "unrevealed" | "malformed" | "key_revoked" | "over_quota" | "nonce_reused" | "refused" | "expired" | "unknown";

/** An envelope that was not applied. Unless `status` is "unknown", it is safe to submit its operations again. */
export class EnvelopeError extends Error {
  override readonly name = "EnvelopeError";

  constructor(
    readonly status: FailureStatus,
    /** The batch that decided `status`, and undefined for "refused" and "unknown". */
    readonly batch?: bigint,
    cause?: Error,
    /** Set for "unknown". `Client.resolve` turns it into a definite outcome. */
    readonly handle?: string,
  ) {
    const detail = (batch ? ` in batch ${batch}` : "") + (handle ? ` (handle ${handle})` : "");
    super(`envelope status is ${status}${detail}${cause ? `: ${cause.message}` : ""}`, {
      cause,
    });
  }
}

/** The first operation of a submission that clearing rejected. `result` describes all of them. */
export class OperationError extends Error {
  override readonly name = "OperationError";

  constructor(
    readonly index: number,
    readonly code: ResultCode,
    readonly result: Result,
  ) {
    super(`operation ${index} was rejected in batch ${result.batch}: ${ResultCode[code]?.toLowerCase()}`);
  }
}
