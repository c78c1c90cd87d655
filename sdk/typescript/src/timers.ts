/** Timers that end when their client stops, so that they do not keep the process alive. */
export class Timers {
  readonly #pending = new Set<ReturnType<typeof setTimeout>>();
  #isStopped = false;

  /** Returns a function that cancels the timer. */
  schedule(delayMs: number, callback: () => void): () => void {
    if (this.#isStopped) {
      return () => {};
    }
    const cancel = () => {
      clearTimeout(timer);
      this.#pending.delete(timer);
    };
    // A timer can fire a millisecond early.
    const timer = setTimeout(
      () => {
        cancel();
        callback();
      },
      delayMs > 0 ? Math.ceil(delayMs) + 1 : 0,
    );
    this.#pending.add(timer);
    return cancel;
  }

  stop(): void {
    this.#isStopped = true;
    for (const timer of this.#pending) {
      clearTimeout(timer);
    }
  }
}

export function drawBetween(minimum: number, maximum: number): number {
  return minimum + Math.random() * (maximum - minimum);
}
