/**
 * A trader's envelopes take effect in nonce order, because a connection and its gateway preserve their order. A retry
 * would leave that order, so these rules apply to it:
 *
 * - An envelope is never sent again once a later one may have taken effect. It ends as refused or expired.
 * - An envelope that was refused or rejected is sent again only while no later one awaits an answer.
 * - The queue holds new bundles while the matchers reject an earlier envelope for its key or epoch, since they would
 *   make its retry impossible. It holds none for a refusal, so that a cancel passes an overload.
 *
 * A failover resends envelopes whose answers are unknown, so no rule of the client can keep their order. From rules 4
 * the matchers do, by the client ID: they admit no envelope after a later one of its client.
 */

import { createUnavailableError } from "./errors.js";
import { canReseal, type PendingEnvelope } from "./pending-envelope.js";

export class SubmissionOrder {
  /** The highest nonce of an envelope that is acknowledged, or final and possibly applied. */
  #admittedNonce = 0n;
  #lastSealed?: PendingEnvelope;
  /** Had the verdict unknown_key or wrong_epoch, and no refusal since. */
  #lastRejected?: PendingEnvelope;

  /** `pending` has the envelopes without a final status, by increasing nonce. */
  constructor(private readonly pending: ReadonlyMap<bigint, PendingEnvelope>) {}

  observeSeal(envelope: PendingEnvelope): void {
    this.#lastSealed = envelope;
  }

  observeAdmission({ nonce }: PendingEnvelope): void {
    this.#admittedNonce = nonce > this.#admittedNonce ? nonce : this.#admittedNonce;
  }

  observeRejection(envelope: PendingEnvelope): void {
    if (
      !this.#lastRejected ||
      !this.pending.has(this.#lastRejected.nonce) ||
      this.#lastRejected.nonce < envelope.nonce
    ) {
      this.#lastRejected = envelope;
    }
  }

  /** Follows a refusal or a new seal of `envelope`. */
  clearRejection(envelope: PendingEnvelope): void {
    if (this.#lastRejected === envelope) {
      this.#lastRejected = undefined;
    }
  }

  isOvertaken({ nonce, admittedBatch }: PendingEnvelope): boolean {
    return admittedBatch === undefined && nonce < this.#admittedNonce;
  }

  /** Returns the highest nonce among the envelopes that `isSelected` accepts and that have an unanswered copy. */
  findUnansweredNonce(isSelected: (envelope: PendingEnvelope) => boolean = () => true): bigint {
    let nonce = 0n;
    for (const envelope of this.pending.values()) {
      nonce = envelope.unansweredCopyCount > 0 && isSelected(envelope) ? envelope.nonce : nonce;
    }
    return nonce;
  }

  /** Returns those of `envelopes` whose next copy or reveal cannot take effect after a later envelope. */
  keepOrder(envelopes: PendingEnvelope[]): PendingEnvelope[] {
    const unansweredNonce = envelopes.some(({ isSkipped }) => isSkipped) ? this.findUnansweredNonce() : 0n;
    return envelopes.filter(
      (envelope) => !this.isOvertaken(envelope) && !(envelope.isSkipped && envelope.nonce < unansweredNonce),
    );
  }

  /** Returns an error if the next bundle must wait for the verdict of an earlier envelope. */
  checkNewBundle(cutBatch: bigint, isEscrowed: boolean): Error | undefined {
    const needsVerdict = (envelope: PendingEnvelope) =>
      this.pending.has(envelope.nonce) &&
      envelope.admittedBatch === undefined &&
      envelope.expiryBatch > cutBatch &&
      !this.isOvertaken(envelope);
    const [rejected, last] = [this.#lastRejected, this.#lastSealed];
    const awaitsRetry = rejected && needsVerdict(rejected) && (!rejected.hasWrongEpoch || canReseal(rejected));
    // After a change of the reveal mode, an envelope of the previous mode is about to be rejected.
    const hasOtherMode = last && (last.seals[0].epoch !== 0) !== isEscrowed && needsVerdict(last) && !last.isSkipped;
    return awaitsRetry || hasOtherMode
      ? createUnavailableError("the matchers have not admitted the key or the epoch of the trader's earlier envelope")
      : undefined;
  }
}
