import assert from "node:assert/strict";
import { test } from "node:test";
import { create } from "@bufbuild/protobuf";
import { CloseReason, OutcomeSchema, RecordSchema } from "../src/generated/kiwara/v1/records_pb.js";
import { ResultCode, Side, TimeInForce } from "../src/index.js";
import { SettledOrders } from "../src/settled-orders.js";

/** Each of `quantities` replaces order 7 in an envelope of its own, and the last replacement fills 2 lots. */
function settleReplacements(quantities: bigint[], ownIndexes: number[], laterOutcomeCount = 0) {
  const common = { clientOrderId: 7n, account: 2n, instrument: 0, side: Side.BUY, price: 100n };
  const envelopes = quantities.map((quantity) => ({
    order: { ...common, timeInForce: TimeInForce.GOOD_TILL_CANCELLED, quantity },
    outcome: create(OutcomeSchema, { results: [ResultCode.OK] }),
  }));
  const closure = { clientOrderId: 7n, reason: CloseReason.REPLACED };
  const records = [
    ...envelopes.map(({ outcome }) => create(RecordSchema, { record: { case: "outcome", value: outcome } })),
    ...Array.from({ length: laterOutcomeCount }, () =>
      create(RecordSchema, { record: { case: "outcome", value: { results: [ResultCode.OK] } } }),
    ),
    ...envelopes.flatMap(({ order }) => [
      create(RecordSchema, { record: { case: "orderClosed", value: closure } }),
      create(RecordSchema, { record: { case: "orderOpened", value: order } }),
    ]),
    create(RecordSchema, { record: { case: "fill", value: { ...common, quantity: 2n, remaining: 7n } } }),
  ];
  const orders = new SettledOrders(1n, records);
  const own = envelopes.filter((_, index) => ownIndexes.includes(index));
  for (const { outcome, order } of own) {
    orders.addEnvelope(outcome, [{ kind: "replaceOrder", clientOrderId: 7n, order }]);
  }
  return own.map(({ outcome }) => orders.getResult(outcome, 0));
}

test("only the last order with an ID has its fill, whichever clients opened the others", () => {
  for (const quantities of [
    [5n, 80n, 9n],
    [9n, 9n, 9n],
    [9n, 5n, 9n],
  ]) {
    const separate = [0, 1, 2].flatMap((index) => settleReplacements(quantities, [index]));
    for (const results of [settleReplacements(quantities, [0, 1, 2]), separate]) {
      assert.deepEqual(
        results.map((result) => `${result?.fill?.quantity} filled, ${result?.openQuantity} open`),
        ["undefined filled, 0 open", "undefined filled, 0 open", "2 filled, 7 open"],
      );
    }
  }
});

test("an order is ambiguous if the records also fit another client's equal order that ended differently", () => {
  assert.equal(settleReplacements([9n, 9n], [1], 1)[0]?.isAmbiguous, true);
  assert.equal(settleReplacements([5n, 9n], [1], 1)[0]?.fill?.quantity, 2n);
  const { order, ...state } = settleReplacements([9n, 9n], [0], 1)[0] ?? {};
  assert.deepEqual(state, { clientOrderId: 7n, batch: 1n, openQuantity: 0n });
  assert.equal(order?.quantity, 9n);
});
