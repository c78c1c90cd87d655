import { readFileSync } from "node:fs";
import { Side, TimeInForce } from "../src/index.js";

/** Reads a fixture of the Go tests. */
export function readFixture(name: string): string {
  return readFileSync(new URL(`../../../internal/protocol/testdata/${name}.hex`, import.meta.url), "ascii").replaceAll(
    "\n",
    "",
  );
}

/** `sampleOrder` of the Go tests. */
export const SAMPLE_ORDER = {
  clientOrderId: 300n,
  account: 5,
  instrument: 7,
  side: Side.SELL,
  timeInForce: TimeInForce.GOOD_TILL_TIME,
  price: 10_050,
  quantity: 12,
  expiryMs: 1_800_000_000_000,
};
