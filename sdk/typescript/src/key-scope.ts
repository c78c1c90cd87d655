import { checkProperties } from "./arguments.js";
import { checkRange, checkUint, type Integer, type Reader, type Writer } from "./bytes.js";

const ACCOUNT_BITS = 30;
const INSTRUMENT_BITS = 24;
const MAX_INSTRUMENTS = 8;
const MAX_ORDER_VALUE = 2n ** 62n;
const MAX_EXPIRY_MS = 253_402_300_799_999;

/** Restricts a trade-only or read-only key further. An absent property restricts nothing. It needs rules version 5. */
export interface KeyScope {
  /** The accounts that the key can trade and read, inclusively. */
  firstAccount?: Integer;
  lastAccount?: Integer;
  /** Up to 8 markets that it can trade. */
  instruments?: number[];
  /** The largest notional of an order, in units of its quote asset. */
  maxOrderValue?: Integer;
  /** The Unix time at which the exchange revokes the key. */
  expiryMs?: Integer;
}

/** Throws a RangeError that names an invalid property. An empty list or a 0 is one, because its bytes would mean "any". */
export function writeKeyScope(writer: Writer, scope: KeyScope): Writer {
  checkProperties("scope", scope, {
    firstAccount: true,
    lastAccount: true,
    instruments: true,
    maxOrderValue: true,
    expiryMs: true,
  });
  const { firstAccount = 0, lastAccount = 2 ** ACCOUNT_BITS - 1, instruments, maxOrderValue, expiryMs } = scope;
  checkUint("firstAccount", firstAccount, ACCOUNT_BITS);
  checkRange("lastAccount", lastAccount, Number(firstAccount), 2 ** ACCOUNT_BITS - 1);
  writer.writeUvarints({ firstAccount, lastAccount });
  if (instruments !== undefined) {
    checkRange("the length of instruments", Array.isArray(instruments) ? instruments.length : 0, 1, MAX_INSTRUMENTS);
  }
  const ids = new Set(instruments?.map((instrument) => Number(checkUint("instrument", instrument, INSTRUMENT_BITS))));
  writer.writeUvarints({ instrumentCount: ids.size });
  for (const instrument of [...ids].sort((left, right) => left - right)) {
    writer.writeUvarints({ instrument });
  }
  if (
    maxOrderValue !== undefined &&
    (!checkUint("maxOrderValue", maxOrderValue, 63) || maxOrderValue > MAX_ORDER_VALUE)
  ) {
    throw new RangeError(`maxOrderValue is ${maxOrderValue}, expected 1 to ${MAX_ORDER_VALUE}`);
  }
  checkRange("expiryMs", expiryMs ?? 1, 1, MAX_EXPIRY_MS);
  return writer.writeUvarints({ maxOrderValue: maxOrderValue ?? 0, expiryMs: expiryMs ?? 0 });
}

export function readKeyScope(reader: Reader) {
  return {
    firstAccount: reader.readUvarint(),
    lastAccount: reader.readUvarint(),
    instruments: reader.readList(() => Number(reader.readUvarint())),
    maxOrderValue: reader.readUvarint(),
    expiryMs: reader.readUvarint(),
  };
}
