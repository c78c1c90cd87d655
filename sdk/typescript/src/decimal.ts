import type { Integer } from "./bytes.js";

const MAX_COUNT = 2n ** 63n - 1n;
const MAX_MANTISSA = 2n ** 64n - 1n;
const MAX_FRACTION_DIGITS = 128;
/** A step without a finite decimal form is shown with this many digits more than its denominator has. */
const GUARD_DIGITS = 5;

/** Converts exactly between decimal strings and whole numbers of one step: a unit, a tick or a lot. */
export class Scale {
  /** The fractional digits that `format` writes. */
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
    const reducedDenominator = denominator / computeGcd(numerator, denominator);
    this.#digitCount = digitCount > MAX_FRACTION_DIGITS ? `${reducedDenominator}`.length + GUARD_DIGITS : digitCount;
  }

  /** Converts a positive decimal string to steps. It accepts an exact multiple, or what `format` gives for one. */
  parse(text: string): bigint {
    const { mantissa: numerator, scale } = parseDecimal(this.field, text);
    const denominator = 10n ** BigInt(scale);
    const [dividend, divisor] = [numerator * this.denominator, denominator * this.numerator];
    const count = divideRounded(dividend, divisor);
    const isFormattedValue = numerator * 10n ** BigInt(this.#digitCount) === this.#computeDigits(count) * denominator;
    if (dividend % divisor !== 0n && !isFormattedValue) {
      throw new RangeError(`${this.field} ${text} is not a multiple of ${this.format(1)}, the ${this.stepName}`);
    }
    if (count > MAX_COUNT) {
      throw new RangeError(`${this.field} is ${text}, expected at most ${this.format(MAX_COUNT)}`);
    }
    return count;
  }

  /** Formats `count` steps. If a step has no finite decimal form, the result is rounded. */
  format(count: Integer): string {
    if (count < 0) {
      return `-${this.format(-count)}`;
    }
    const digits = `${this.#computeDigits(BigInt(count))}`.padStart(this.#digitCount + 1, "0");
    return this.#digitCount === 0 ? digits : `${digits.slice(0, -this.#digitCount)}.${digits.slice(-this.#digitCount)}`;
  }

  /** Returns the value of `count` steps in multiples of the last fractional digit. */
  #computeDigits(count: bigint): bigint {
    return divideRounded(count * this.numerator * 10n ** BigInt(this.#digitCount), this.denominator);
  }
}

/** Rounds the quotient of non-negative integers half up. */
function divideRounded(dividend: bigint, divisor: bigint): bigint {
  return (2n * dividend + divisor) / (2n * divisor);
}

function computeGcd(first: bigint, second: bigint): bigint {
  return second === 0n ? first : computeGcd(second, first % second);
}

/** `mantissa / 10 ** scale`. */
interface Decimal {
  mantissa: bigint;
  scale: number;
}

/** Returns a plain positive decimal number without the trailing zeros of its fraction, and throws for anything else. */
function parseDecimal(field: string, text: string): Decimal {
  const match = typeof text === "string" ? /^(\d{0,64})(?:\.(\d{0,128}))?$/.exec(text) : null;
  const [, whole = "", fraction = ""] = match ?? [];
  const digits = fraction.replace(/0+$/, "");
  const mantissa = BigInt(whole + digits);
  if (mantissa === 0n) {
    const shown = typeof text === "string" ? JSON.stringify(text) : `the ${typeof text} ${text}`;
    throw new RangeError(`${field} is ${shown}, expected a positive decimal string`);
  }
  return { mantissa, scale: digits.length };
}

/** Converts a positive decimal string to the form that the exchange converts itself. */
export function splitDecimal(field: string, text: string): Decimal {
  const decimal = parseDecimal(field, text);
  if (decimal.mantissa > MAX_MANTISSA) {
    throw new RangeError(`${field} is ${text}, expected digits that fit 64 bits`);
  }
  return decimal;
}
