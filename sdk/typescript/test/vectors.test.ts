import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { create, fromBinary } from "@bufbuild/protobuf";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { verifyVerdicts } from "../src/acknowledgment.js";
import { encodeAmendment } from "../src/amendment.js";
import { sealEnvelope } from "../src/envelope.js";
import { ServerFrameSchema } from "../src/generated/kiwara/v1/gateway_pb.js";
import { OutcomeSchema } from "../src/generated/kiwara/v1/records_pb.js";
import { buildResolution, formatHandle, parseHandle } from "../src/handle.js";
import {
  type Acknowledgment,
  Network,
  type Operation,
  PrivateKey,
  Side,
  TimeInForce,
  verifyAcknowledgment,
} from "../src/index.js";
import { encodeBody } from "../src/operations.js";

const vectors = JSON.parse(
  readFileSync(new URL("../../../internal/trader/clientcore/testdata/vectors.json", import.meta.url), "utf8"),
);
const network = new Network(vectors.network);
const trader = { id: vectors.trader.id, key: new PrivateKey(vectors.trader.seed) };
const acknowledgments: Acknowledgment[] = vectors.envelopes.map(
  (vector: { acknowledgment: unknown }) => vector.acknowledgment,
);

const { key } = vectors.trader;
const order = {
  clientOrderId: 1n,
  account: 2,
  instrument: 0,
  side: Side.BUY,
  timeInForce: TimeInForce.ONE_BATCH,
  price: 10_025,
  quantity: 300,
};
const replacement = {
  clientOrderId: 2n ** 64n - 1n,
  account: 2 ** 40,
  instrument: 2999,
  side: Side.SELL,
  timeInForce: TimeInForce.GOOD_TILL_TIME,
  price: 128,
  quantity: 2 ** 32,
  expiryMs: 1_800_000_060_000,
};
const bodies: Operation[][] = [
  [{ kind: "placeOrder", order }],
  [
    { kind: "cancelOrder", clientOrderId: 1 },
    { kind: "cancelAll", instrument: 7 },
    { kind: "setDeadManSwitch", timeoutMs: 5000 },
  ],
  [
    { kind: "replaceOrder", clientOrderId: 1, openQuantity: 300, order: replacement },
    { kind: "cancelAll", account: 2 },
    { kind: "transfer", source: 2, destination: 3, asset: 1, amount: 500 },
    { kind: "issue", destination: 3, asset: 1, amount: 500 },
    { kind: "redeem", source: 2, asset: 1, amount: 500 },
    { kind: "createAccount" },
    { kind: "addKey", key, tradeOnly: true },
    { kind: "revokeKey", key },
    { kind: "registerTrader", key },
    { kind: "registerAsset", symbol: "CCC", decimals: 8, issuerAccount: 300 },
    { kind: "listInstrument", symbol: "CCC-USD", base: 3, quote: 0, lotUnits: 1000, tickUnits: 5, feeRatePpm: 250 },
    { kind: "setHalt", instrument: 2, halted: true },
  ],
];

function decodeAcknowledgments() {
  const body = fromBinary(ServerFrameSchema, hexToBytes(vectors.acknowledgments_frame)).messages[0]?.body;
  assert(body?.case === "acknowledgments");
  return body.value;
}

test("envelopes match the vectors", () => {
  assert.equal(bodies.length, vectors.envelopes.length);
  for (const [index, operations] of bodies.entries()) {
    const vector = vectors.envelopes[index];
    const parameters = {
      nonce: BigInt(vector.nonce),
      expiryBatch: BigInt(vector.expiry_batch),
      salt: hexToBytes(vector.salt),
    };
    const sealed = sealEnvelope(network, trader, operations, parameters);
    assert.equal(bytesToHex(encodeBody(operations)), vector.body);
    assert.equal(sealed.id, vector.id);
    assert.equal(bytesToHex(sealed.envelope), vector.envelope);
    assert.equal(sealed.reveal && bytesToHex(sealed.reveal), vector.reveal);
    const handle = parseHandle(network, vector.handle);
    assert.deepEqual(
      [handle.nonce, handle.endIndex, handle.idPrefixes],
      [parameters.nonce, operations.length, [vector.id.slice(0, 32)]],
    );
    assert.equal(formatHandle(network, handle), vector.handle);
  }
});

test("a handle of the Go SDK locates its operations in each seal", () => {
  const text =
    "AgAAAAEZlFyiemoBhwAAAAAAAABlAAAAAAAAAH0AAAABAuivFdSrEaN5DOXTdTqpxRwJxXZ2d919_UCksZ-ulXKgAAAAAQABAALdaR5k";
  const handle = parseHandle(network, text);
  const codes = handle.idPrefixes.map((prefix) => {
    const outcome = create(OutcomeSchema, { envelopeIdPrefix: hexToBytes(prefix), results: [1, 2] });
    return buildResolution(handle, 101n, outcome).codes;
  });
  assert.deepEqual(codes, [[1], [2]]);
});

test("the credential matches the vectors", () => {
  const { gateway, challenge, signature } = vectors.authentication;
  const digest = network.computeAuthenticationDigest(gateway, hexToBytes(challenge), trader.id, trader.key.publicKey);
  assert.equal(bytesToHex(trader.key.signDigest(digest)), signature);
});

test("a multiproof splits into the acknowledgments of the vectors", async () => {
  const verdicts = await verifyVerdicts(network, decodeAcknowledgments());
  assert.deepEqual(
    verdicts.map(({ proof }) => proof),
    acknowledgments,
  );
  await Promise.all(acknowledgments.map((acknowledgment) => verifyAcknowledgment(network, acknowledgment)));
});

test("a flipped bit in any byte of a proof is rejected", async () => {
  const message = decodeAcknowledgments();
  for (const bytes of [message.gatewayProof, message.envelopeIds, message.proof]) {
    for (const [index, original] of bytes.entries()) {
      bytes[index] = original ^ (1 << (index % 8));
      await assert.rejects(verifyVerdicts(network, message), `byte ${index}`);
      bytes[index] = original;
    }
  }
});

test("a certificate needs a quorum of distinct signers", async () => {
  const forged = structuredClone(vectors.envelopes[0].acknowledgment);
  const { signatures } = forged.gateway_proof.certificate;
  signatures[4] = signatures[3];
  await assert.rejects(verifyAcknowledgment(network, forged), /signer is 3, expected 4 to 6/);
  signatures.pop();
  await assert.rejects(verifyAcknowledgment(network, forged), /signature count is 4, expected 5 to 7/);
});

test("a signed amendment replaces a matcher's key from its effective batch", async () => {
  const amended = new Network(vectors.network);
  const [replacement, addition] = vectors.amendments;
  await assert.rejects(
    amended.applyAmendment({ ...replacement, effective_batch: 1 }),
    /signature of matcher \d is invalid/,
  );
  await assert.rejects(amended.applyAmendment(addition), /sequence is 2/);
  await amended.applyAmendment(replacement);
  await amended.applyAmendment(addition);
  assert.deepEqual(amended.getGateway(2), addition.member);

  const digest = amended.computeDigest("amendment", encodeAmendment(replacement));
  await amended.verifyQuorum(replacement.effective_batch - 1, digest, replacement.signatures);
  await assert.rejects(
    amended.verifyQuorum(replacement.effective_batch, digest, replacement.signatures),
    /matcher 0 is invalid/,
  );
});

test("an invalid operation names its field", () => {
  for (const [change, expected] of [
    [{ side: "buy" }, /side is "buy"/],
    [{ price: 1.5 }, /price is 1.5/],
    [{ account: -1 }, /account is -1/],
    [{ timeInForce: TimeInForce.GOOD_TILL_TIME }, /expiryMs is 0/],
  ] as [object, RegExp][]) {
    assert.throws(() => encodeBody([{ kind: "placeOrder", order: { ...order, ...change } }]), expected);
  }
});
