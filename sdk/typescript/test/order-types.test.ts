import assert from "node:assert/strict";
import { test } from "node:test";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import {
  Client,
  LimitKind,
  NEWEST_INSTRUMENT,
  Network,
  type Operation,
  Phase,
  PrivateKey,
  ResultCode,
  SettingKind,
  Side,
  TimeInForce,
} from "../src/index.js";
import { checkRules, encodeBody } from "../src/operations.js";
import { packBody } from "../src/packed-body.js";
import { decodeRecords } from "../src/records.js";
import { startDemo } from "./demo.js";
import { readFixture, SAMPLE_ORDER } from "./fixtures.js";

test("post-only orders have the bytes of the Go implementation", () => {
  const order = { ...SAMPLE_ORDER, postOnly: true };
  const operations: Operation[] = [
    { kind: "placeOrder", order },
    { kind: "replaceOrder", clientOrderId: 9, order },
    { kind: "placeUniqueOrder", order },
    { kind: "amendOrder", clientOrderId: 9, quantity: "2", price: "3", postOnly: true },
  ];
  assert.equal(bytesToHex(encodeBody(operations)), readFixture("body_post_only"));
  assert.equal(bytesToHex(packBody(operations)), readFixture("packed_body_post_only"));
  for (const operation of operations) {
    assert.throws(() => checkRules([operation], 4), /need rules version 5/);
  }
  const invalid = { kind: "placeOrder", order: { ...order, postOnly: "false" } } as unknown as Operation;
  assert.throws(() => encodeBody([invalid]), /postOnly/);
});

test("phases have the bytes of the Go implementation", () => {
  const transition = { calendar: 200, timeMs: 1_800_000_000_000n, phase: Phase.CLOSED };
  const operations: Operation[] = [
    { kind: "schedulePhase", ...transition },
    { kind: "setMarket", instrument: 7, setting: SettingKind.CALENDAR, value: 200 },
    { kind: "setMarket", instrument: NEWEST_INSTRUMENT, setting: SettingKind.CALL_UNTIL_MS, value: transition.timeMs },
  ];
  assert.equal(bytesToHex(encodeBody(operations)), readFixture("body_phases"));
  for (const operation of operations) {
    assert.throws(() => checkRules([operation], 4), /need rules version 5/);
  }
  const [decoded] = decodeRecords(7n, 0, hexToBytes(readFixture("record_phase_scheduled")));
  assert.deepEqual(decoded?.record.value, { $typeName: "kiwara.v1.PhaseTransition", ...transition });
});

test("extensions are merged, and the kinds of later releases are skipped", () => {
  const laterKind = "2402ffff";
  const encoded = hexToBytes(laterKind + readFixture("records_extended") + laterKind);
  const [outcome, rejection, limit, key, ...rest] = decodeRecords(7n, 0, encoded).map(({ record }) => record);
  assert.ok(outcome?.case === "outcome" && rejection?.case === "orderRejected" && limit?.case === "limitChanged");
  assert.deepEqual(outcome.value.results, [ResultCode.OK, ResultCode.WOULD_CROSS, ResultCode.APPROVAL_PENDING]);
  assert.equal(rejection.value.code, ResultCode.WOULD_CROSS);
  assert.deepEqual([limit.value.kind, limit.value.value], [10, 1000]);
  assert.ok(key?.case === "keyRevoked" && key.value.readOnly && key.value.scope?.lastAccount === 9n);
  assert.deepEqual(rest, []);
  for (const invalid of ["21", "23", "2405ff", "15"]) {
    assert.throws(() => decodeRecords(7n, 0, hexToBytes(invalid)), /batch 7: .*too old for the network/);
  }
});

test("scoped keys have the bytes of the Go implementation", () => {
  const key = "07".padEnd(64, "0");
  const scope = { firstAccount: 100n, lastAccount: 199n, maxOrderValue: 5000n, expiryMs: 1_800_000_000_000n };
  const operations: Operation[] = [
    { kind: "addKey", key, tradeOnly: true, scope: { ...scope, instruments: [300, 1] } },
    { kind: "addReadOnlyKey", key, scope: {} },
  ];
  assert.equal(bytesToHex(encodeBody(operations)), readFixture("body_scoped_keys"));
  assert.throws(() => checkRules(operations, 4), /need rules version 5/);
  const [decoded] = decodeRecords(7n, 0, hexToBytes(readFixture("record_scoped_key_added")));
  assert.ok(decoded?.record.case === "keyAdded" && decoded.record.value.tradeOnly);
  assert.deepEqual(decoded.record.value.scope, { $typeName: "kiwara.v1.KeyScope", ...scope, instruments: [1, 300] });
  assert.throws(() => encodeBody([{ kind: "addKey", key, tradeOnly: false, scope }]), /a full key cannot have a scope/);
  for (const invalid of [
    { instruments: [] },
    { maxOrderValue: 0 },
    { expiryMs: 0 },
    { firstAccount: 2, lastAccount: 1 },
  ]) {
    const pattern = new RegExp(Object.keys(invalid).at(-1) ?? "");
    assert.throws(() => encodeBody([{ kind: "addReadOnlyKey", key, scope: invalid }]), pattern);
  }
});

test("a fee refund has the bytes of the Go implementation", () => {
  const [decoded] = decodeRecords(7n, 0, hexToBytes(readFixture("record_fee_refund")));
  const refund = { clientOrderId: 300n, account: 2n, asset: 1, amount: 1200n, makerAmount: 1000n };
  assert.deepEqual(decoded?.record.value, { $typeName: "kiwara.v1.FeeRefund", ...refund });
});

test("order types work on a network", async (context) => {
  const demo = await startDemo();
  const network = Network.fromJson(await demo.readText("network.json"));
  const connect = async (id: number, keyFile: string) => {
    const client = await Client.connect({
      network,
      trader: { id, key: PrivateKey.fromPem(await demo.readText(keyFile)) },
    });
    context.after(() => client.close());
    return client;
  };
  const [administrator, client] = [await connect(0, "administrator.key"), await connect(1, "trader.key")];
  const { base, quote } = client.catalog.getInstrument("ACME-USD");
  const terms = { base, quote, lotUnits: 1, tickUnits: 1, feeRatePpm: 1000 };
  await administrator.execute({ kind: "setLimit", trader: 1, limit: LimitKind.MAKER_DISCOUNT_PPM, value: 500_000 });
  await administrator.execute({ kind: "listInstrument", symbol: "NEW-USD", ...terms });
  const { creations } = await client.execute({ kind: "createAccount" });
  const seller = creations[0]?.account ?? 0n;
  await client.execute({ kind: "transfer", source: 2n, destination: seller, asset: base, amount: 50 });
  const { id } = (await client.refreshCatalog()).getInstrument("NEW-USD");
  const buy = { account: 2n, instrument: id, side: Side.BUY };

  await assert.rejects(client.placeMarketOrder({ ...buy, quantity: "1" }), /NEW-USD has no price/);
  await client.placeOrder({ ...buy, account: seller, side: Side.SELL, quantity: "50", price: "100", postOnly: true });
  await assert.rejects(client.placeOrder({ ...buy, quantity: "1", price: "100", postOnly: true }), {
    code: ResultCode.WOULD_CROSS,
  });
  const sized = await client.placeMarketOrder({ ...buy, notional: "1011" });
  assert.deepEqual([sized.order?.price, sized.fill?.price, sized.fill?.quantity], [10_100n, 10_000n, 9n]);
  assert.equal(sized.order?.timeInForce, TimeInForce.ONE_BATCH);
  const oversized = await client.placeMarketOrder({ ...buy, quantity: "80", collarPpm: 20_000 });
  assert.deepEqual([oversized.fill?.price, oversized.fill?.quantity, oversized.openQuantity], [10_200n, 41n, 0n]);
  assert.equal((await client.buildMarketOrder({ ...buy, side: Side.SELL, quantity: "1" })).price, 10_098n);

  const endMs = BigInt(Date.now() + 3_600_000);
  await administrator.execute(
    { kind: "schedulePhase", calendar: 200, timeMs: endMs, phase: Phase.CLOSED },
    { kind: "setMarket", instrument: id, setting: SettingKind.CALL_UNTIL_MS, value: endMs },
  );
  await client.placeOrder({ ...buy, quantity: "1", price: "103" });
  const inCall = await client.buildMarketOrder({ ...buy, quantity: "1" });
  assert.deepEqual([inCall.timeInForce, inCall.expiryMs], [TimeInForce.GOOD_TILL_TIME, 200_000_000_000_000n + endMs]);
  // In a call, the limit follows the market's price only up to the band's edge.
  const setReference = (value: bigint) =>
    administrator.execute({ kind: "setMarket", instrument: id, setting: SettingKind.BAND_REFERENCE, value });
  for (const [reference, side, limit] of [
    [20_000n, Side.SELL, 17_820n],
    [5000n, Side.BUY, 5555n],
    [10_000n, Side.SELL, 10_197n],
  ] as const) {
    await setReference(reference);
    await client.execute({ kind: "cancelAll", account: seller }); // The next read includes the new reference.
    assert.equal((await client.buildMarketOrder({ ...buy, side, quantity: "1" })).price, limit);
  }

  const key = PrivateKey.generate();
  const scope = { firstAccount: 2n, lastAccount: 2n };
  await client.execute({ kind: "addKey", key: key.publicKey, tradeOnly: true, scope });
  const desk = await Client.connect({ network, trader: { id: 1, key } });
  context.after(() => desk.close());
  await desk.placeOrder({ ...buy, quantity: "1", price: "103" });
  await assert.rejects(desk.placeOrder({ ...buy, account: seller, quantity: "1", price: "103" }), {
    code: ResultCode.NOT_AUTHORIZED,
  });

  await assert.rejects(client.buildMarketOrder(buy), /expected exactly one/);
  await assert.rejects(client.buildMarketOrder({ ...buy, notional: "1" }), /notional is 1, which buys no lot/);
  await assert.rejects(client.buildMarketOrder({ ...buy, side: Side.SELL, notional: "1" }), /only a buy/);
  await assert.rejects(client.buildMarketOrder({ ...buy, quantity: "1", collarPpm: -1 }), /collarPpm is -1/);
});
