/**
 * Chooses among a client's gateways. A client that loses a working fallback returns to its first choice. If it only
 * rotated, a rolling restart would move every client to one gateway.
 */
export class FailoverOrder {
  /** The index of the current gateway in the client's list. */
  index = 0;
  /** The last index that rotation reached. */
  #rotationIndex = 0;

  advance(gatewayCount: number, wasWorking: boolean): void {
    if (wasWorking && this.index !== 0) {
      this.index = 0;
      return;
    }
    const step = (this.#rotationIndex + 1) % gatewayCount === this.index ? 2 : 1;
    this.#rotationIndex = (this.#rotationIndex + step) % gatewayCount;
    this.index = this.#rotationIndex;
  }
}
