import assert from "node:assert/strict";
import { test } from "node:test";
import { create, type MessageInitShape } from "@bufbuild/protobuf";
import { type Bundle, Bundler, type Failure } from "../src/bundler.js";
import { CreditAccount } from "../src/credit.js";
import { CreditSchema } from "../src/generated/kiwara/v1/queries_pb.js";
import { SettledBatchSchema } from "../src/generated/kiwara/v1/records_pb.js";
import { joinFragment } from "../src/requests.js";
import { SealGate } from "../src/seal-gate.js";

function createBundler(credit: MessageInitShape<typeof CreditSchema>, emitted: Bundle[] = []): Bundler {
  const account = new CreditAccount(200);
  account.setCredit(create(CreditSchema, credit), 200);
  return new Bundler(account, (bundles) => emitted.push(...bundles));
}

async function assertRefused(bundle: Bundle, expected: RegExp): Promise<void> {
  const { status, cause } = (await bundle.applied.promise) as Failure;
  assert.equal(status, "refused");
  assert.match(String(cause), expected);
}

test("under overload bundles wait for their batch, and orders are refused before cancels", async (context) => {
  context.mock.timers.enable({ apis: ["Date", "setTimeout"], now: 1000 });
  const emitted: Bundle[] = [];
  const credit = { orderUnits: 1, cancelUnits: 1, validMs: 1000, bundleBatches: 2, overloaded: true };
  const bundler = createBundler(credit, emitted);
  const first = bundler.addOperations([{ kind: "createAccount" }]);
  await assertRefused(bundler.addOperations([{ kind: "createAccount" }]), /overloaded: the trader has used its credit/);
  const cancels = bundler.addOperations([{ kind: "cancelAll" }]);
  await assertRefused(bundler.addOperations([{ kind: "cancelAll" }]), /has used its credit/);
  assert.deepEqual(emitted, []);
  context.mock.timers.tick(400);
  assert.deepEqual(emitted, [first, cancels]);
});

test("a stall is named as the cause of a refusal", async () => {
  const bundler = createBundler({ cancelUnits: 100, validMs: 1_000_000 });
  await assertRefused(bundler.addOperations([{ kind: "createAccount" }]), /batches do not settle/);
  assert.equal(bundler.addOperations([{ kind: "cancelAll" }]).operations.length, 1);
});

test("outside an overload, operations wait for up to four batches of the default credit", (context) => {
  context.mock.timers.enable({ apis: ["Date"], now: 1000 });
  const account = new CreditAccount(200);
  account.setCredit(
    create(CreditSchema, { orderUnits: 9000, validMs: 1000, traderCredits: [{ orderUnits: 100 }] }),
    200,
  );
  assert.equal(account.checkCredit(131), true);
  assert.equal(account.checkCredit(131 + 4 * 12288), false);
  assert.ok(account.checkCredit(132 + 4 * 12288) instanceof Error);
  account.chargeUnits(200);
  assert.equal(account.checkCredit(0), false);
  context.mock.timers.tick(200);
  assert.equal(account.checkCredit(0), true);
});

test("a cancel waits four batches for orders without credit, which are then refused", async (context) => {
  context.mock.timers.enable({ apis: ["Date", "setTimeout"], now: 1000 });
  const account = new CreditAccount(200);
  account.checkCredit(0);
  account.chargeUnits(100_000);
  const session = { view: { cutCurrentAtMs: Infinity }, checkRoundTrip: () => undefined };
  const network = { getParameters: () => ({ batch_interval_ms: 200 }) };
  const sealed: Bundle[] = [];
  const gate = new SealGate(session as never, network as never, {} as never, account, (bundle) => sealed.push(bundle));
  const bundler = new Bundler(account, (bundles) => gate.addBundles(bundles));
  const held = bundler.addOperations([{ kind: "createAccount" }]);
  bundler.flushBundles();
  const cancel = bundler.addOperations([{ kind: "cancelAll" }]);
  bundler.flushBundles();
  context.mock.timers.tick(700);
  assert.equal(sealed.length, 0);
  context.mock.timers.tick(100);
  assert.deepEqual(sealed, [cancel]);
  await assertRefused(held, /has used its credit/);
});

test("fragments join into one batch", () => {
  const createBatch = (accounts: bigint[], hasMore: boolean) => {
    const records = accounts.map((value) => ({ record: { case: "accountCreated" as const, value } }));
    return create(SettledBatchSchema, { batch: 7n, hasMore, traders: [{ trader: 1, records }] });
  };
  assert.deepEqual(joinFragment(createBatch([1n], true), createBatch([2n], false)), createBatch([1n, 2n], false));
  assert.throws(() => joinFragment(createBatch([], true), { ...createBatch([], false), batch: 8n }), /last fragment/);
});
