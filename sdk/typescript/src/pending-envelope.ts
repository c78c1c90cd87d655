import type { Bundle } from "./bundle.js";
import { ENVELOPE_UNITS } from "./credit.js";
import type { SealedEnvelope } from "./envelope.js";
import type { EnvelopeLocation } from "./handle.js";
import type { Link } from "./link.js";
import type { Wait } from "./overdue-monitor.js";

const MAX_SEALS = 4;

/** A sealed envelope without a final status. */
export interface PendingEnvelope extends EnvelopeLocation, Wait {
  bundle: Bundle;
  /** One for each reveal mode or epoch that was tried, the current one first. All have one nonce, which takes effect once. */
  seals: [SealedEnvelope, ...SealedEnvelope[]];
  sealedAtMs: number;
  /** What the envelope adds to the QuotaWindow. */
  quotaSlots: number;
  /** What it adds to the CreditAccount's reserve. */
  reserveUnits: number;
  /** The sent copies that may take effect. */
  copyCount: number;
  /** The sent copies without a refusal or a verdict. */
  unansweredCopyCount: number;
  /** The gateway of the last copy. */
  gateway?: number;
  /** When to send another copy. */
  retryAtMs: number;
  /** Set if the last copy was refused or rejected, so that later envelopes can be admitted without it. */
  isSkipped?: boolean;
  hasWrongEpoch?: boolean;
  lastRefusal?: Error;
  /** Set after any refusal but that of only cancels by a gateway that takes none. */
  hasCountedRefusal?: boolean;
  hasExpiryCheck?: boolean;
  /** The batch from which a gateway has omitted the outcome. */
  omittedBatch?: bigint;
  /** The links whose RevealRetry has been answered. */
  revealRetryLinks?: Link[];
}

/** Includes an envelope that a gateway has refused and forwarded nevertheless. */
export function mayTakeEffect({ copyCount, admittedBatch }: PendingEnvelope): boolean {
  return copyCount > 0 || admittedBatch !== undefined;
}

/** Whether a sent seal of the envelope needs no reveal. */
export function mayExecuteUnacknowledged({ copyCount, seals }: PendingEnvelope): boolean {
  return copyCount > 0 && seals.some(({ epoch }) => epoch !== 0);
}

export function countQuotaSlots({ seals }: PendingEnvelope): number {
  return seals[0].creditUnits - ENVELOPE_UNITS;
}

export function canReseal({ admittedBatch, hasExpiryCheck, seals }: PendingEnvelope): boolean {
  return admittedBatch === undefined && !hasExpiryCheck && seals.length < MAX_SEALS;
}
