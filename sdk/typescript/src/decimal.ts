import type { Integer } from "./bytes.js";

const MAX_COUNT = 2n ** 63n - 1n;
const MAX_FRACTION_DIGITS = 128;

/** Converts exactly between decimal strings and whole numbers of one step: a unit, a tick or a lot. */
export class Scale {
  /** The fractional digits of one step, and -1 if it has no finite decimal form. */
  readonly #digitCount: number;

  /** One step is `numerator / denominator`. `field` and `stepName` appear in errors. */
  constructor(
    private readonly field: string,
    private readonly stepName: string,
    readonly numerator: bigint,
    readonly denominator: bigint,
  ) {
    let digitCount = 0;
    while (digitCount <= MAX_FRACTION_DIGITS && (numerator * 10n ** BigInt(digitCount)) % denominator !== 0n) {
      digitCount++;
    }
    this.#digitCount = digitCount > MAX_FRACTION_DIGITS ? -1 : digitCount;
  }

  /** Converts a positive decimal string to steps. It never rounds. */
  parse(text: string): bigint {
    const [numerator, denominator] = parseFraction(text);
    if (numerator === 0n) {
      const shown = typeof text === "string" ? JSON.stringify(text) : `the ${typeof text} ${text}`;
      throw new RangeError(`${this.field} is ${shown}, expected a positive decimal string`);
    }
    const [dividend, divisor] = [numerator * this.denominator, denominator * this.numerator];
    if (dividend % divisor !== 0n) {
      throw new RangeError(`${this.field} ${text} is not a multiple of ${this.format(1)}, the ${this.stepName}`);
    }
    if (dividend / divisor > MAX_COUNT) {
      throw new RangeError(`${this.field} is ${text}, expected at most ${this.format(MAX_COUNT)}`);
    }
    return dividend / divisor;
  }

  /** Formats `count` steps. If a step has no finite decimal form, the result is a fraction. */
  format(count: Integer): string {
    if (count < 0) {
      return `-${this.format(-count)}`;
    }
    const numerator = BigInt(count) * this.numerator;
    if (this.#digitCount < 0) {
      return `${numerator}/${this.denominator}`;
    }
    const digits = `${(numerator * 10n ** BigInt(this.#digitCount)) / this.denominator}`.padStart(
      this.#digitCount + 1,
      "0",
    );
    return this.#digitCount === 0 ? digits : `${digits.slice(0, -this.#digitCount)}.${digits.slice(-this.#digitCount)}`;
  }
}

/** Returns the value of a decimal or a fraction, and 0 for anything else. */
function parseFraction(text: string): [numerator: bigint, denominator: bigint] {
  const match = typeof text === "string" ? /^(\d{0,64})(?:\.(\d{0,128})|\/([1-9]\d{0,63}))?$/.exec(text) : null;
  const [, whole = "", fraction = "", denominator = "1"] = match ?? [];
  return [BigInt(whole + fraction), BigInt(denominator) * 10n ** BigInt(fraction.length)];
}
