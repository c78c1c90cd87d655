/** Checks what a trader has typed, and says what to type instead. */

import type { Instrument } from "@kiwara/sdk";

const NUMBER = /^(\d{1,64}\.?\d{0,64}|\.\d{1,64})$/;
const EXAMPLE_STEPS = 1250;

/** Returns `text` without surrounding spaces, or throws an error for the trader. */
export function checkInput(instrument: Instrument, field: "price" | "quantity", text: string): string {
  const scale = instrument[field];
  const trimmed = text.trim();
  if (!NUMBER.test(trimmed) || Number(trimmed) === 0) {
    throw new Error(`Enter the ${field} as a number above zero, such as ${scale.format(EXAMPLE_STEPS)}.`);
  }
  try {
    scale.parse(trimmed);
  } catch {
    const isTooLarge = Number(trimmed) > Number(scale.format(Number.MAX_SAFE_INTEGER));
    const stepName = field === "price" ? "tick size" : "lot size";
    throw new Error(
      isTooLarge
        ? `The ${field} is too large. Lower it.`
        : `The ${field} must be a multiple of ${scale.format(1)}, the ${stepName} of ${instrument.symbol}.`,
    );
  }
  return trimmed;
}
