import type { SealedEnvelope, SealParameters } from "./envelope.js";
import { MAX_BODY_OPERATIONS } from "./operations.js";

/**
 * Spares a client with long kinds of operation the quota of raised size classes, by ending its narrow padding.
 * The change shows that it has sent such a kind, so it waits until no batch can admit that envelope.
 */
export class PaddingChoice {
  /** The expiry of the first envelope whose size class was raised. */
  #raisedExpiryBatch?: bigint;

  /**
   * The queue has not counted a raised class, so `freeSlots` of the quota must fit the highest one.
   * A bound that depends on the envelope's own class would show whether that was raised.
   */
  isNarrow(certifiedBatch: bigint, freeSlots: number): boolean {
    const hasRoom = freeSlots >= MAX_BODY_OPERATIONS;
    return hasRoom && (this.#raisedExpiryBatch === undefined || certifiedBatch < this.#raisedExpiryBatch);
  }

  /** A reseal keeps the size class of `earlier`, because a change would show whether narrow padding raises it. */
  selectParameters(
    certifiedBatch: bigint,
    freeSlots: number,
    earlier?: Pick<SealedEnvelope, "sizeClass">,
  ): Pick<SealParameters, "hasNarrowPadding" | "minSizeClass"> {
    return earlier
      ? { minSizeClass: earlier.sizeClass }
      : { hasNarrowPadding: this.isNarrow(certifiedBatch, freeSlots) };
  }

  observeSeal(sealed: Pick<SealedEnvelope, "hasRaisedClass">, expiryBatch: bigint): void {
    if (sealed.hasRaisedClass) {
      this.#raisedExpiryBatch ??= expiryBatch;
    }
  }
}
