import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { create } from "@bufbuild/protobuf";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { type CutHeader, encodeCutHeader } from "../src/acknowledgment.js";
import * as browserAes from "../src/aes.browser.js";
import * as nodeAes from "../src/aes.js";
import { rebindEnvelope, sealBody, sealEnvelope } from "../src/envelope.js";
import { decodeSubkeyResponses, SubkeyCollector, type SubkeyResponse } from "../src/escrow.js";
import { OutcomeSchema, OutcomeStatus } from "../src/generated/kiwara/v1/records_pb.js";
import { type EnvelopeLocation, matchesOutcome } from "../src/handle.js";
import { Network, type NetworkFile, type Operation, PrivateKey, Side, TimeInForce } from "../src/index.js";
import { encodeBody } from "../src/operations.js";
import { PaddingChoice } from "../src/padding.js";
import { Session } from "../src/session.js";
import { SubkeyFetcher } from "../src/subkey-fetcher.js";

function readVectors(name: string) {
  return JSON.parse(readFileSync(new URL(`../../../internal/crypto/escrow/testdata/${name}`, import.meta.url), "utf8"));
}

const vectors = readVectors("vectors.json");
const matchers = vectors.matcher_keys.map((key: string) => ({ key }));
const network = new Network({ version: 1, id: vectors.network_id, matchers, gateways: matchers } as NetworkFile);
const trader = { id: vectors.trader, key: new PrivateKey(vectors.trader_seed) };
const subkeys = { epoch: vectors.epoch, keys: vectors.subkeys.map(hexToBytes) };

function createCollector(): SubkeyCollector {
  return new SubkeyCollector(network, trader, vectors.epoch, hexToBytes(vectors.recipient_secret));
}

function decodeResponse(text: string): SubkeyResponse {
  return decodeSubkeyResponses(hexToBytes(text)).next().value;
}

test("escrowed envelopes and the cut header match the vectors", () => {
  for (const vector of vectors.envelopes) {
    const body = { bytes: hexToBytes(vector.body), operationCount: 1, isCancelOnly: false, hasLongKind: false };
    const parameters = {
      nonce: BigInt(vector.nonce),
      expiryBatch: BigInt(vector.expiry_batch),
      salt: hexToBytes(vector.salt),
      subkeys,
    };
    const { id, envelope, reveal } = sealBody(network, trader, body, parameters);
    assert.deepEqual([id, bytesToHex(envelope), reveal], [vector.id, vector.envelope, undefined]);
  }
  assert.equal(bytesToHex(encodeCutHeader(vectors.cut_header.fields).toBytes()), vectors.cut_header.bytes);
});

test("compact envelopes match the vectors", () => {
  const order = {
    clientOrderId: 7n,
    account: 2,
    instrument: 1,
    side: Side.SELL,
    timeInForce: TimeInForce.ONE_BATCH,
    price: 10_150,
    quantity: 40,
  };
  const largest = {
    clientOrderId: 2n ** 64n - 1n,
    account: 2 ** 30 - 1,
    instrument: 2 ** 24 - 1,
    side: Side.BUY,
    timeInForce: TimeInForce.GOOD_TILL_TIME,
    price: 2 ** 30,
    quantity: 2 ** 32,
    expiryMs: 2e12,
  };
  const transfer = { kind: "transfer", source: 2, destination: 4, asset: 0, amount: 5 } as const;
  const bodies: Operation[][] = [
    [{ kind: "placeOrder", order }],
    [{ kind: "cancelOrder", clientOrderId: 7 }, { kind: "cancelAll" }],
    [{ kind: "replaceOrder", clientOrderId: 7, openQuantity: 2 ** 32, order: largest }],
    [{ kind: "placeOrder", order: { ...order, quantity: 0 } }, transfer, { ...transfer, reference: "invoice 7" }],
    [
      { kind: "placeOrder", order },
      { kind: "placeOrder", order: largest },
    ],
  ];
  const compactVectors = readVectors("compact_vectors.json");
  assert.equal(compactVectors.length, bodies.length);
  for (const [index, operations] of bodies.entries()) {
    const vector = compactVectors[index];
    const parameters = {
      nonce: BigInt(vector.nonce),
      expiryBatch: BigInt(vector.expiry_batch),
      salt: hexToBytes(vector.key_salt),
      subkeys,
      rulesVersion: 3,
    };
    const { id, envelope, creditUnits } = sealEnvelope(network, trader, operations, parameters);
    assert.deepEqual([id, bytesToHex(envelope), creditUnits], [vector.id, vector.envelope, vector.credit_units]);
    const narrow = sealEnvelope(network, trader, operations, { ...parameters, hasNarrowPadding: true });
    assert.deepEqual(
      [bytesToHex(narrow.envelope), narrow.creditUnits],
      [vector.narrow_envelope, vector.narrow_credit_units],
    );
    // A reseal, in either mode and with any free quota, keeps the size class of the earlier version.
    for (const earlier of [narrow, sealEnvelope(network, trader, operations, parameters)]) {
      for (const freeSlots of [0, 8192]) {
        const reseal = { ...parameters, ...new PaddingChoice().selectParameters(1n, freeSlots, earlier) };
        const seals = [reseal, { ...reseal, subkeys: undefined }].map((each) =>
          sealEnvelope(network, trader, operations, each),
        );
        assert.deepEqual(
          seals.map(({ sizeClass }) => sizeClass),
          [earlier.sizeClass, earlier.sizeClass],
        );
      }
    }
  }
});

test("bound envelopes match the vectors, for the first gateway and after a failover", () => {
  const salt = hexToBytes("01000000000000090000000000000000");
  const parameters = { nonce: 1n, expiryBatch: 300n, salt, rulesVersion: 4, gateway: 1, clientId: 0xa1b2c3 };
  const cancel: Operation[] = [{ kind: "cancelOrder", clientOrderId: 7 }];
  const body = { bytes: encodeBody(cancel), operationCount: 1, isCancelOnly: true, hasLongKind: false };
  const seals = [
    sealEnvelope(network, trader, cancel, parameters),
    sealBody(network, trader, body, { ...parameters, subkeys }),
    sealEnvelope(network, trader, cancel, { ...parameters, subkeys }),
  ];
  const actual = seals.map((seal) => ({
    id: seal.id,
    envelopes_by_gateway: [rebindEnvelope(network, trader, seal, 0), seal].map(({ envelope }) => bytesToHex(envelope)),
  }));
  assert.deepEqual(actual, readVectors("bound_vectors.json"));
});

test("the AES of browsers agrees with that of Node.js", () => {
  const [key, block] = subkeys.keys;
  const text = new Uint8Array(100).fill(7);
  assert.equal(bytesToHex(browserAes.encryptBlock(key, block)), bytesToHex(nodeAes.encryptBlock(key, block)));
  assert.equal(bytesToHex(browserAes.encryptStream(key, text)), bytesToHex(nodeAes.encryptStream(key, text)));
});

test("an envelope's length depends on the kinds of its operations alone", () => {
  const parameters = { nonce: 1n, expiryBatch: 1n, salt: new Uint8Array(16), subkeys };
  const lengths = new Set<string>();
  for (let bits = 0n; bits <= 32n; bits++) {
    for (const [id, price] of [
      [1n, 1n],
      [2n ** 63n, 2n ** (62n - bits)],
    ] as const) {
      const quantity = 2n ** bits;
      const timeInForce = TimeInForce.ONE_BATCH;
      const order = {
        clientOrderId: id,
        account: 2 ** 29,
        instrument: 2 ** 23,
        side: Side.SELL,
        timeInForce,
        price,
        quantity,
      };
      const operations: Operation[] = [
        { kind: "placeOrder", order },
        { kind: "placeOrder", order: { ...order, timeInForce: TimeInForce.GOOD_TILL_TIME, expiryMs: 2e12 } },
        { kind: "replaceOrder", clientOrderId: id, openQuantity: quantity, order },
        { kind: "transfer", source: 1, destination: 2, asset: 0, amount: price },
        { kind: "transfer", source: 1, destination: 2, asset: 0, amount: price, reference: "invoice 2030-01-31" },
      ];
      lengths.add(
        operations.map((operation) => sealEnvelope(network, trader, [operation], parameters).envelope.length).join(),
      );
    }
  }
  assert.deepEqual([...lengths], ["206,270,270,206,270"]);
});

test("subkeys need the responses of five distinct matchers", async () => {
  const collector = createCollector();
  assert.equal(bytesToHex(collector.request), vectors.request);
  for (const matcher of [6, 6, 6, 4, 4, 2, 0]) {
    assert.equal(await collector.addResponse(1, decodeResponse(vectors.responses[matcher])), undefined);
  }
  assert.deepEqual(await collector.addResponse(1, decodeResponse(vectors.responses[1])), subkeys);
});

test("a refusal, or a response under another matcher's name, does not count", async () => {
  await assert.rejects(createCollector().addResponse(1, decodeResponse(vectors.refusal)), /matcher 2 .* unknown_key/);
  await assert.rejects(
    createCollector().addResponse(1, { ...decodeResponse(vectors.responses[0]), matcher: 1 }),
    /signature of matcher 1/,
  );
});

test("an old header prevents sealing, and one from the future does not", (context) => {
  context.mock.method(network, "getParameters", () => ({ batch_interval_ms: 200 }));
  const getObstacle = (ageMs: number) => {
    const session = new Session({ network });
    session.view.observeHeader({ batch: 1, epoch: 1, time_ms: Date.now() - ageMs } as CutHeader);
    return String(new SubkeyFetcher(session, network, trader).obstacle);
  };
  assert.match(getObstacle(60_000), /the clock is wrong/);
  assert.match(getObstacle(-3_600_000), /too few matchers/);
});

test("over_quota ends an envelope with two seals, and nonce_reused does not", () => {
  const isFinal = (status: OutcomeStatus) =>
    matchesOutcome(
      { idPrefixes: ["01", "02"] } as EnvelopeLocation,
      create(OutcomeSchema, { envelopeIdPrefix: Uint8Array.of(2), status }),
    );
  assert.deepEqual([OutcomeStatus.OVER_QUOTA, OutcomeStatus.NONCE_REUSED].map(isFinal), [true, false]);
});
