import assert from "node:assert/strict";
import { test } from "node:test";
import { PaddingChoice } from "../src/padding.js";

test("padding becomes wide only once the first raised envelope has expired", () => {
  const padding = new PaddingChoice();
  padding.observeSeal({ hasRaisedClass: false }, 5n);
  padding.observeSeal({ hasRaisedClass: true }, 10n);
  padding.observeSeal({ hasRaisedClass: true }, 20n);
  assert.deepEqual([padding.isNarrow(9n, 8192), padding.isNarrow(10n, 8192)], [true, false]);
});

test("padding is wide unless the quota has room for the highest size class", () => {
  const padding = new PaddingChoice();
  assert.deepEqual([padding.isNarrow(1n, 1024), padding.isNarrow(1n, 1023)], [true, false]);
});
