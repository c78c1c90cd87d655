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

const MAX_UINT_BITS = 64;
/** The highest unsigned integer of each width in bits. */
const MAX_UINTS = Array.from({ length: MAX_UINT_BITS + 1 }, (_, bitCount) => 2n ** BigInt(bitCount) - 1n);
const uintScratch = new DataView(new ArrayBuffer(MAX_UINT_BITS / 8));

export function checkUint(field: string, value: Integer, bitCount: number): bigint {
  return checkRange(field, value, 0, MAX_UINTS[bitCount] as bigint);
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

  writeUint(field: string, value: Integer, byteCount: number): this {
    uintScratch.setBigUint64(0, checkUint(field, value, 8 * byteCount));
    for (let offset = uintScratch.byteLength - byteCount; offset < uintScratch.byteLength; offset++) {
      this.#bytes.push(uintScratch.getUint8(offset));
    }
    return this;
  }

  /** Writes each property of `fields` as an unsigned varint, in insertion order. */
  writeUvarints(fields: Record<string, Integer>, bitCount: 32 | 40 | 64 = 64): this {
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
    return new Uint8Array(this.#bytes);
  }
}

/** Reads untrusted bytes, and throws a RangeError at the first that is missing or invalid. */
export class Reader {
  readonly #bytes: Uint8Array;
  #offset = 0;

  constructor(bytes: Uint8Array) {
    // A Node.js Buffer becomes a plain array.
    this.#bytes = new Uint8Array(bytes.buffer, bytes.byteOffset, bytes.length);
  }

  get offset(): number {
    return this.#offset;
  }

  get remainingLength(): number {
    return this.#bytes.length - this.#offset;
  }

  getBytesSince(offset: number): Uint8Array {
    return this.#bytes.slice(offset, this.#offset);
  }

  readRaw(byteCount: Integer): Uint8Array {
    const start = this.#offset;
    this.#offset += Number(checkRange("the length of a field", byteCount, 0, this.remainingLength));
    return this.getBytesSince(start);
  }

  readHex(byteCount: number): string {
    return bytesToHex(this.readRaw(byteCount));
  }

  readUvarint(): bigint {
    for (let [value, shift] = [0n, 0n]; ; shift += 7n) {
      const byte = this.#bytes[this.#offset++];
      if (byte === undefined || shift >= 64n || (byte === 0 && shift > 0n)) {
        throw new RangeError(`the varint before offset ${this.#offset} is truncated or too long`);
      }
      value |= BigInt(byte & 0x7f) << shift;
      if (byte < 0x80) {
        return value;
      }
    }
  }

  /** Reads a zigzag varint. */
  readVarint(): bigint {
    const value = this.readUvarint();
    return (value >> 1n) ^ -(value & 1n);
  }

  readBigUint(byteCount: number): bigint {
    return BigInt(`0x${this.readHex(byteCount)}`);
  }

  readUint(byteCount: number): number {
    return Number(checkRange("an integer", this.readBigUint(byteCount), 0, Number.MAX_SAFE_INTEGER));
  }

  /** Reads a varint count, and then that many elements of at least one byte. */
  readList<Element>(readElement: () => Element): Element[] {
    const length = Number(checkRange("a count", this.readUvarint(), 0, this.remainingLength));
    return Array.from({ length }, readElement);
  }

  /** Reads bytes after their varint length. */
  readBytes(): Uint8Array {
    return this.readRaw(this.readUvarint());
  }

  get isAtEnd(): boolean {
    return this.remainingLength === 0;
  }

  checkEnd(): void {
    checkRange("the number of trailing bytes", this.remainingLength, 0, 0);
  }
}

/** Splits concatenated hashes into hexadecimal strings. */
export function splitHashes(bytes: Uint8Array): string[] {
  const reader = new Reader(bytes);
  return Array.from({ length: Math.ceil(bytes.length / HASH_BYTES) }, () => reader.readHex(HASH_BYTES));
}
