import assert from "node:assert/strict";
import { test } from "node:test";
import { create } from "@bufbuild/protobuf";
import { SettledBatchSchema } from "../src/generated/kiwara/v1/records_pb.js";
import { ErrorCode, GatewayError } from "../src/index.js";
import { joinFragment, readPages } from "../src/requests.js";

interface Page {
  batch: number;
  index: number;
}

/** Reads three pages. Each attempt starts at a later batch, and the batches before `firstKeptBatch` expire meanwhile. */
function readExpiringPages(firstKeptBatch: number) {
  let settledBatch = 0;
  return readPages<Page>(
    (previous) =>
      previous?.index === 1 && previous.batch < firstKeptBatch
        ? Promise.reject(new GatewayError({ code: ErrorCode.UNAVAILABLE, message: "the batch is no longer kept" }))
        : Promise.resolve({ batch: previous?.batch ?? ++settledBatch, index: (previous?.index ?? -1) + 1 }),
    ({ index }) => (index < 2 ? index : undefined),
  );
}

test("a paged read starts again, at most twice, when its batch expires", async () => {
  const expected = [0, 1, 2].map((index) => ({ batch: 3, index }));
  assert.deepEqual((await readExpiringPages(3)).pages, expected);
  await assert.rejects(readExpiringPages(4), { code: ErrorCode.UNAVAILABLE });
});

test("the fragments of a batch keep all of their proven sections", () => {
  const createFragment = (sectionBytes: number[], hasMore: boolean) =>
    create(SettledBatchSchema, {
      batch: 7n,
      hasMore,
      traders: [{ trader: 1, provenSections: Uint8Array.from(sectionBytes) }],
    });
  const partial = joinFragment(createFragment([1, 2], true), createFragment([3], true));
  assert.deepEqual(joinFragment(partial, createFragment([4, 5], false)), createFragment([1, 2, 3, 4, 5], false));
});
