/** Replaces every source of time and of random delays that the SDK uses, for the rest of the process. */

import { createPublicKey, type KeyObject, verify } from "node:crypto";
import { setImmediate as drainMicrotasks } from "node:timers/promises";

export const START_TIME_MS = 1_800_000_000_000;

interface Timer {
  deadlineMs: number;
  intervalMs?: number;
  callback(): void;
}

export class VirtualClock {
  nowMs = 0;
  #timers: Timer[] = [];

  constructor() {
    const cancelTimer = (cancelled: Timer) => {
      this.#timers = this.#timers.filter((timer) => timer !== cancelled);
    };
    Object.assign(globalThis, {
      setTimeout: (callback: () => void, delayMs = 0) => this.#addTimer({ deadlineMs: this.nowMs + delayMs, callback }),
      setInterval: (callback: () => void, intervalMs: number) =>
        this.#addTimer({ deadlineMs: this.nowMs + intervalMs, intervalMs, callback }),
      clearTimeout: cancelTimer,
      clearInterval: cancelTimer,
    });
    Date.now = () => START_TIME_MS + Math.floor(this.nowMs);
    performance.now = () => this.nowMs;
    Math.random = () => 0.5;
    // WebCrypto answers from a thread pool, at a time that no virtual clock controls.
    Object.assign(crypto.subtle, {
      importKey: async (_format: string, key: Uint8Array) =>
        createPublicKey({
          format: "jwk",
          key: { kty: "OKP", crv: "Ed25519", x: Buffer.from(key).toString("base64url") },
        }),
      verify: async (_algorithm: string, key: KeyObject, signature: Uint8Array, message: Uint8Array) =>
        verify(null, message, key, signature),
    });
  }

  reset(): void {
    this.nowMs = 0;
    this.#timers = [];
  }

  /** Runs the timers up to `endMs`, each with the promises that it resolves. */
  async advanceTo(endMs: number): Promise<void> {
    for (let due = this.#timers[0]; due && due.deadlineMs <= endMs; due = this.#timers[0]) {
      this.#timers.shift();
      this.nowMs = due.deadlineMs;
      if (due.intervalMs) {
        due.deadlineMs += due.intervalMs;
        this.#addTimer(due);
      }
      due.callback();
      await drainMicrotasks();
    }
    this.nowMs = endMs;
  }

  #addTimer(timer: Timer): Timer {
    this.#timers.push(timer);
    this.#timers.sort((first, second) => first.deadlineMs - second.deadlineMs);
    return timer;
  }
}
