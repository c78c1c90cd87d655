import assert from "node:assert/strict";
import { test } from "node:test";
import { create } from "@bufbuild/protobuf";
import { type Bundle, Bundler, type Failure } from "../src/bundler.js";
import { CreditSchema } from "../src/generated/kiwara/v1/queries_pb.js";
import { SettledBatchSchema } from "../src/generated/kiwara/v1/records_pb.js";
import { joinFragment } from "../src/requests.js";

test("under overload a batch has one envelope, orders beyond the credit are refused, and cancels follow", async (context) => {
  context.mock.timers.enable({ apis: ["Date", "setTimeout"], now: 1000 });
  const emitted: Bundle[] = [];
  const bundler = new Bundler(200, (bundles) => emitted.push(...bundles));
  bundler.credit.setCredit(create(CreditSchema, { orderUnits: 5, cancelUnits: 4, validMs: 1000 }), 200);
  const first = bundler.addOperations([{ kind: "createAccount" }]);
  await Promise.resolve();
  assert.equal(bundler.addOperations([{ kind: "createAccount" }]), first);
  const { status, cause } = (await bundler.addOperations([{ kind: "createAccount" }]).applied.promise) as Failure;
  assert.equal(status, "refused");
  assert.match(String(cause), /overloaded: .* 5 units per batch/);
  const cancels = bundler.addOperations([{ kind: "cancelAll" }]);
  bundler.addOperations([{ kind: "cancelAll" }]);
  context.mock.timers.tick(200);
  assert.deepEqual(emitted, [first, cancels]);
  assert.equal(cancels.operations.length, 1);
  assert.equal(bundler.addOperations([{ kind: "createAccount" }]).operations.length, 1);
});

test("fragments join into one batch", () => {
  const createBatch = (accounts: bigint[], hasMore: boolean) => {
    const records = accounts.map((value) => ({ record: { case: "accountCreated" as const, value } }));
    return create(SettledBatchSchema, { batch: 7n, hasMore, traders: [{ trader: 1, records }] });
  };
  assert.deepEqual(joinFragment(createBatch([1n], true), createBatch([2n], false)), createBatch([1n, 2n], false));
  assert.throws(() => joinFragment(createBatch([], true), { ...createBatch([], false), batch: 8n }), /last fragment/);
});
