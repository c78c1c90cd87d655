import assert from "node:assert/strict";
import { test } from "node:test";
import { create } from "@bufbuild/protobuf";
import { Catalog } from "../src/catalog.js";
import { CatalogSchema } from "../src/generated/kiwara/v1/queries_pb.js";

const catalog = new Catalog(
  create(CatalogSchema, {
    assets: [{ symbol: "USD", decimals: 2 }, { symbol: "BTC", decimals: 8 }, { symbol: "AAA" }],
    instruments: [
      { symbol: "BTC-USD", base: 1, lotUnits: 100_000n, tickUnits: 5n },
      { symbol: "AAA-USD", base: 2, lotUnits: 3n, tickUnits: 1n },
    ],
  }),
);
const { price, quantity } = catalog.getInstrument("BTC-USD");

test("decimals convert exactly", () => {
  assert.equal(price.parse("060050.00"), 1201n);
  assert.equal(quantity.parse(".250"), 250n);
  assert.equal(quantity.format(250), "0.250");
  assert.equal(catalog.getAsset("USD").amount.format(-5n), "-0.05");
});

test("a tick without a finite decimal form is rounded, and parses back", () => {
  const { price } = catalog.getInstrument("AAA-USD");
  assert.deepEqual([price.format(301), price.format(2)], ["1.00333333", "0.00666667"]);
  for (const tickCount of [1n, 2n, 3n, 301n, 2n ** 63n - 1n]) {
    assert.equal(price.parse(price.format(tickCount)), tickCount);
  }
  assert.equal(price.parse("0.02"), 6n);
  for (const inexact of ["1.0033", "1.00333334", "1.003333333", "0.000000001"]) {
    assert.throws(() => price.parse(inexact), /not a multiple of 0.00333333/);
  }
});

test("an error names the field and the step", () => {
  assert.throws(() => price.parse("60025"), /price 60025 is not a multiple of 50, the tick size of BTC-USD/);
  assert.throws(() => quantity.parse("0.0005"), /quantity 0.0005 is not a multiple of 0.001, the lot size of BTC-USD/);
  assert.throws(() => quantity.parse("9223372036854775.808"), /expected at most 9223372036854775.807/);
  for (const invalid of ["", ".", "0.0", "-50", "5e1", " 50", "100/2", "0x32", "5_0", "1,000", "+50", "50\n", 50]) {
    assert.throws(() => price.parse(invalid as string), /price is .*, expected a positive decimal string/);
  }
  assert.throws(() => catalog.getAsset("EUR"), /asset "EUR" does not exist/);
});
