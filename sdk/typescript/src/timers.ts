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

/** Exceeds the rounding of both clocks. */
const MIN_CLOCK_STEP_MS = 50;
let clockSkewMs = Date.now() - performance.now();
let suspendedMs = 0;

/**
 * Returns a time for measuring durations. Unlike Date, it never goes back. Unlike `performance.now()`, it counts a
 * suspension of the machine, which looks like a forward step of Date.
 */
export function readElapsedMs(): number {
  const dateMs = Date.now();
  const monotonicMs = performance.now();
  const stepMs = dateMs - monotonicMs - clockSkewMs;
  if (Math.abs(stepMs) >= MIN_CLOCK_STEP_MS) {
    clockSkewMs += stepMs;
    suspendedMs += Math.max(stepMs, 0);
  }
  return monotonicMs + suspendedMs;
}
