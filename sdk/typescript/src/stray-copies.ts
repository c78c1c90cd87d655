/**
 * A copy that is unanswered when the primary changes is stray: its gateway can still forward it, at any time until the
 * expiry. If the new primary refused that envelope and accepted a later one, the stray copy could follow the later one.
 * So later envelopes are deferred until the new primary has accepted it, and meanwhile it is retried without a limit.
 *
 * A gateway refuses at once, so the reply to a probe that followed a copy shows that it was accepted. Envelopes that
 * leave together need no probe between them, except before a cancel, which a gateway accepts after it has refused an order.
 */

import type { Link } from "./link.js";
import type { PendingEnvelope } from "./pending-envelope.js";
import type { SubmissionOrder } from "./submission-order.js";

type Primary = Pick<Link, "probeCount" | "probeReplyCount">;

export class StrayCopies {
  /** Set while an envelope may be deferred, or have a stray copy that the primary is not known to have accepted. */
  mayDefer = false;
  /** That of the last envelope that had to wait. */
  #deferredNonce = 0n;

  /** `pending` has the envelopes without a final status, by increasing nonce. */
  constructor(
    private readonly pending: ReadonlyMap<bigint, PendingEnvelope>,
    private readonly order: SubmissionOrder,
  ) {}

  /** Follows a change of the primary. */
  markCopies(): void {
    for (const envelope of this.pending.values()) {
      envelope.isDeferred = false;
      if (envelope.admittedBatch === undefined && envelope.unansweredCopyCount > 0) {
        [envelope.hasStrayCopy, envelope.confirmingProbe, envelope.waitStartMs] = [true, undefined, Infinity];
        this.mayDefer = true;
      }
    }
  }

  /** Precedes the other effects of a refusal. */
  observeRefusal(envelope: PendingEnvelope, isFromPrimary: boolean): void {
    const primaryCopyCount = Number(!isFromPrimary && envelope.waitStartMs !== Infinity);
    envelope.hasStrayCopy &&= envelope.unansweredCopyCount - 1 > primaryCopyCount;
    this.mayDefer ||= Boolean(envelope.hasStrayCopy);
  }

  defersLaterEnvelope({ hasStrayCopy, isSkipped, nonce }: PendingEnvelope): boolean {
    return Boolean(hasStrayCopy && isSkipped && nonce < this.#deferredNonce);
  }

  /** Returns the deferred envelopes that no stray copy can follow, and whether a probe must follow them. */
  releaseDeferred(primary: Primary, cutBatch: bigint): { released: PendingEnvelope[]; needsProbe: boolean } {
    const released: PendingEnvelope[] = [];
    let passage: "open" | "withoutCancels" | "closed" = "open";
    let needsProbe = false;
    this.mayDefer = false;
    for (const envelope of this.pending.values()) {
      const needsVerdict = envelope.admittedBatch === undefined && !this.order.isOvertaken(envelope);
      const { hasStrayCopy, isSkipped, confirmingProbe = Infinity, expiryBatch, bundle } = envelope;
      const canStray = hasStrayCopy && needsVerdict && expiryBatch > cutBatch;
      envelope.isDeferred &&= needsVerdict;
      if (!envelope.isDeferred && !(canStray && (isSkipped || primary.probeReplyCount < confirmingProbe))) {
        continue;
      }
      this.mayDefer = true;
      if (!envelope.isDeferred || passage === "closed" || (passage === "withoutCancels" && bundle.isCancelOnly)) {
        passage = "closed";
        this.#deferredNonce = envelope.isDeferred ? envelope.nonce : this.#deferredNonce;
        needsProbe ||= envelope.waitStartMs !== Infinity;
        continue;
      }
      passage = canStray && !bundle.isCancelOnly ? "withoutCancels" : passage;
      needsProbe ||= Boolean(canStray);
      [envelope.isDeferred, envelope.confirmingProbe] = [false, primary.probeCount + 1];
      released.push(envelope);
    }
    return { released, needsProbe };
  }
}
