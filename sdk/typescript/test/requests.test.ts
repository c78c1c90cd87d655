import assert from "node:assert/strict";
import { test } from "node:test";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { Client, LimitKind, Network, type Operation, PrivateKey, ResultCode, Side } from "../src/index.js";
import { checkRules, encodeBody } from "../src/operations.js";
import { packBody } from "../src/packed-body.js";
import { decodeRecords } from "../src/records.js";
import { startDemo } from "./demo.js";
import { readFixture, SAMPLE_ORDER } from "./fixtures.js";

const sessionId = 0x0102030405060708n;
const reference = Uint8Array.of(0, 0xff, 0x41);
const request: Operation = { kind: "sessionRequest", generation: 300, operationCount: 2, reference };
const amend: Operation = {
  kind: "amendOrder",
  clientOrderId: 300,
  quantity: "1.50",
  price: "100.25",
  openQuantity: "2",
};
const operations: Operation[] = [
  { kind: "openSession", sessionId, generation: 300 },
  request,
  { kind: "placeUniqueOrder", order: SAMPLE_ORDER },
  amend,
  { kind: "setLimit", trader: 3, limit: LimitKind.UNIQUE_ORDER_IDS, value: 500 },
];

test("the operations of rules 5 have the bytes of the Go implementation", () => {
  assert.equal(bytesToHex(encodeBody(operations)), readFixture("body_rules5"));
  assert.equal(bytesToHex(packBody(operations)), readFixture("packed_body_rules5"));
  checkRules(operations, 5);
  for (const operation of operations) {
    assert.throws(() => checkRules([operation], 4), /need rules version 5, but the network has 4/);
  }
});

test("the records of rules 5 decode", () => {
  const records = decodeRecords(7n, 1, hexToBytes(readFixture("records_rules5")));
  assert.deepEqual(
    records.map(({ record }) => [record.case, record.value]),
    [
      ["orderIdUsed", { $typeName: "kiwara.v1.UsedOrderId", clientOrderId: 300n, firstBatch: 7n }],
      ["sessionOpened", { $typeName: "kiwara.v1.Session", id: sessionId, generation: 300n, requestCount: 5n }],
      [
        "sessionRequest",
        { $typeName: "kiwara.v1.SessionRequest", sessionId, requestCount: 6n, operationCount: 2, reference },
      ],
    ],
  );
});

test("a submission that would make its envelope malformed is refused", () => {
  const cases: [RegExp, unknown[]][] = [
    [/operationCount is 2/, [request, amend]],
    [/operationCount is 0/, [{ ...request, operationCount: 0 }, amend]],
    [/guards createAccount/, [request, amend, { kind: "createAccount" }]],
    [/guards openSession/, [request, operations[0], amend]],
    [/the length of reference is 85/, [{ ...request, reference: new Uint8Array(85) }, amend, amend]],
    [/expected a Uint8Array/, [{ ...request, reference: "text" }, amend, amend]],
    [/generation is 1099511627776/, [{ kind: "openSession", sessionId, generation: 2 ** 40 }]],
    [/price is the number 100/, [{ ...amend, price: 100 }]],
    [/quantity is the undefined/, [{ ...amend, quantity: undefined }]],
    [/openQuantity is "0"/, [{ ...amend, openQuantity: "0" }]],
    [/quantity is 18446744073709551616, expected digits/, [{ ...amend, quantity: "18446744073709551616" }]],
  ];
  for (const [expected, submitted] of cases) {
    assert.throws(() => encodeBody(submitted as Operation[]), expected);
  }
});

test("unique orders, amends and sessions work on a network", async (context) => {
  const demo = await startDemo();
  const network = Network.fromJson(await demo.readText("network.json"));
  const trader = { id: 1, key: PrivateKey.fromPem(await demo.readText("trader.key")) };
  const client = await Client.connect({ network, trader, verifySettlements: true });
  context.after(() => client.close());
  const resting = client.buildOrder({
    account: 2n,
    instrument: "ACME-USD",
    side: Side.BUY,
    quantity: "1",
    price: "1.00",
  });
  const { clientOrderId } = resting;

  const placed = await client.execute({ kind: "placeUniqueOrder", order: resting });
  const generation = placed.batch;
  const guard: Operation = { ...request, generation, operationCount: 1 };
  const revision: Operation = { kind: "amendOrder", clientOrderId, quantity: "2", price: "1.01", openQuantity: "1" };
  const amended = await client.execute({ kind: "openSession", sessionId, generation }, guard, revision);
  assert.equal(amended.orders[0]?.order?.quantity, 2n * BigInt(resting.quantity));

  await client.execute({ kind: "openSession", sessionId, generation: amended.batch });
  await assert.rejects(client.execute(guard, { kind: "cancelAll" }), { code: ResultCode.NOT_AUTHORIZED });
  const repeated = await client.execute(
    { kind: "cancelOrder", clientOrderId },
    { kind: "placeUniqueOrder", order: resting },
  );
  assert.deepEqual(repeated.codes, [ResultCode.OK, ResultCode.ALREADY_APPLIED]);
  assert.deepEqual(repeated.firstBatches, new Map([[clientOrderId, placed.batch]]));
  assert.deepEqual(repeated.orders, []);
});
