import type { SealedEnvelope } from "./envelope.js";

/**
 * Spares a client with long kinds of operation the quota of raised size classes, by ending its narrow padding.
 * The change shows that it has sent such a kind, so it waits until no batch can admit that envelope.
 */
export class PaddingChoice {
  /** The expiry of the first envelope whose size class was raised. */
  #raisedExpiryBatch?: bigint;

  isNarrow(certifiedBatch: bigint): boolean {
    return this.#raisedExpiryBatch === undefined || certifiedBatch < this.#raisedExpiryBatch;
  }

  observeSeal(sealed: Pick<SealedEnvelope, "hasRaisedClass">, expiryBatch: bigint): void {
    if (sealed.hasRaisedClass) {
      this.#raisedExpiryBatch ??= expiryBatch;
    }
  }
}
