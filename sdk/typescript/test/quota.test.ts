import assert from "node:assert/strict";
import { test } from "node:test";
import { create } from "@bufbuild/protobuf";
import { LimitKind, LimitSchema } from "../src/generated/kiwara/v1/records_pb.js";
import { QuotaWindow } from "../src/quota.js";

test("a recent record lowers the quota at once, and does not raise it", () => {
  const view = { defaultQuotaSlots: 4096, cutBatch: 100n, parameters: { max_unsettled_batches: 10 } };
  const quota = new QuotaWindow({ view } as never, 1, () => {});
  const observeQuota = (value: number, batch: bigint) => {
    quota.observeLimit(create(LimitSchema, { kind: LimitKind.QUOTA_SLOTS, value }), batch);
    return quota.slots;
  };
  assert.deepEqual([observeQuota(16, 50n), observeQuota(2048, 99n), observeQuota(8192, 100n)], [4096, 2048, 2048]);
});
