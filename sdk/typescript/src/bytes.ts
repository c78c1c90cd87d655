/** The primitives of the canonical formats: big-endian fixed-width integers and minimal varints. */

import { bytesToHex, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";

export const FORMAT_VERSION = 1;
export const HASH_BYTES = 32;
export const KEY_BYTES = 32;
export const SIGNATURE_BYTES = 64;

/** A bigint, or a number that is a safe integer. */
export type Integer = bigint | number;

/** Returns `value` as a bigint, or throws a RangeError that names `field`. */
export function checkRange(field: string, value: Integer, minimum: Integer, maximum: Integer): bigint {
  if (typeof value !== "bigint" && !Number.isSafeInteger(value)) {
    throw new RangeError(`${field} is ${JSON.stringify(value)}, expected a bigint or a safe integer`);
  }
  if (value < minimum || value > maximum) {
    throw new RangeError(`${field} is ${value}, expected ${minimum} to ${maximum}`);
  }
  return BigInt(value);
}

export function checkUint(field: string, value: Integer, bitCount: number): bigint {
  return checkRange(field, value, 0, 2n ** BigInt(bitCount) - 1n);
}

export function decodeHex(field: string, text: string, byteCount: number): Uint8Array {
  if (typeof text !== "string" || text.length !== 2 * byteCount || /[^0-9a-f]/i.test(text)) {
    throw new RangeError(`${field} must be ${2 * byteCount} hexadecimal digits`);
  }
  return hexToBytes(text);
}

/** Builds a byte string. Each method validates its value and returns the writer. */
export class Writer {
  readonly #bytes: number[] = [];

  writeUint(field: string, value: Integer, byteCount: 1 | 2 | 4 | 8): this {
    const checked = checkUint(field, value, 8 * byteCount);
    for (let shift = 8 * (byteCount - 1); shift >= 0; shift -= 8) {
      this.#bytes.push(Number((checked >> BigInt(shift)) & 0xffn));
    }
    return this;
  }

  /** Writes each property of `fields` as an unsigned varint, in insertion order. */
  writeUvarints(fields: Record<string, Integer>, bitCount: 32 | 64 = 64): this {
    for (const [field, value] of Object.entries(fields)) {
      let remaining = checkUint(field, value, bitCount);
      for (; remaining >= 0x80n; remaining >>= 7n) {
        this.#bytes.push(Number(remaining & 0x7fn) | 0x80);
      }
      this.#bytes.push(Number(remaining));
    }
    return this;
  }

  writeVersion(): this {
    return this.writeRaw([FORMAT_VERSION]);
  }

  writeBool(value: boolean): this {
    return this.writeRaw([value ? 1 : 0]);
  }

  writeRaw(bytes: Iterable<number>): this {
    for (const byte of bytes) {
      this.#bytes.push(byte);
    }
    return this;
  }

  writeHex(field: string, text: string, byteCount: number): this {
    return this.writeRaw(decodeHex(field, text, byteCount));
  }

  /** Writes `bytes` after their length. */
  writeBytes(bytes: Uint8Array): this {
    return this.writeUvarints({ length: bytes.length }).writeRaw(bytes);
  }

  writeText(field: string, text: string, maxByteCount: number): this {
    const bytes = utf8ToBytes(text);
    checkRange(`the length of ${field}`, bytes.length, 0, maxByteCount);
    return this.writeBytes(bytes);
  }

  toBytes(): Uint8Array {
    return Uint8Array.from(this.#bytes);
  }
}

/** Reads untrusted bytes, and throws a RangeError at the first that is missing or invalid. */
export class Reader {
  #remaining: Uint8Array;

  constructor(bytes: Uint8Array) {
    this.#remaining = bytes;
  }

  readHex(byteCount: number): string {
    checkRange("the length of a field", byteCount, 0, this.#remaining.length);
    const text = bytesToHex(this.#remaining.subarray(0, byteCount));
    this.#remaining = this.#remaining.subarray(byteCount);
    return text;
  }

  readBigUint(byteCount: number): bigint {
    return BigInt(`0x${this.readHex(byteCount)}`);
  }

  readUint(byteCount: number): number {
    return Number(checkRange("an integer", this.readBigUint(byteCount), 0, Number.MAX_SAFE_INTEGER));
  }

  /** Reads a list whose varint count is one byte. No list that a client reads is longer. */
  readList<Element>(readElement: () => Element): Element[] {
    return Array.from({ length: Number(checkRange("a count", this.readUint(1), 0, 0x7f)) }, readElement);
  }

  /** Reads bytes after their varint length, which has at most two bytes in every format that a client reads. */
  readBytes(): Uint8Array {
    const first = this.readUint(1);
    return hexToBytes(this.readHex(first < 0x80 ? first : (first & 0x7f) | (this.readUint(1) << 7)));
  }

  get isAtEnd(): boolean {
    return this.#remaining.length === 0;
  }

  checkEnd(): void {
    checkRange("the number of trailing bytes", this.#remaining.length, 0, 0);
  }
}

/** Splits concatenated hashes into hexadecimal strings. */
export function splitHashes(bytes: Uint8Array): string[] {
  const reader = new Reader(bytes);
  return Array.from({ length: Math.ceil(bytes.length / HASH_BYTES) }, () => reader.readHex(HASH_BYTES));
}
