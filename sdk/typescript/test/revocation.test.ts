import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { confirmExpiries } from "../src/expiry.js";
import { ErrorCode } from "../src/generated/kiwara/v1/gateway_pb.js";
import { runQuery } from "../src/requests.js";
import { Session } from "../src/session.js";
import { createFixtureNetwork, type Script, signAmendment, startScriptedGateway } from "./scripted-gateway.js";

const LOCATION = { trader: 1, nonce: 1n, firstBatch: 70n, expiryBatch: 95n, idPrefixes: [] };

function signRevocation(effectiveBatch: number) {
  const { name, key } = createFixtureNetwork().getGateway(0);
  const member = { node: "gateway:0", name, key, epoch: "0", address: "revoked.invalid:1" };
  return signAmendment(1, effectiveBatch, { kind: "member", arguments: member });
}

async function connectSession(context: TestContext, scripts: Script[]) {
  const network = createFixtureNetwork();
  const gateways = await Promise.all(scripts.map((script) => startScriptedGateway(context, script)));
  const session = new Session({ network, gateways });
  context.after(() => session.stop(new Error("the test has ended")));
  session.start();
  await runQuery(session, { case: "getCatalog", value: {} }, "catalog");
  return { network, session };
}

test("a gateway whose hello revokes it does not become the primary", async (context) => {
  const liveAmendments = [Buffer.from(JSON.stringify(signRevocation(9000)))];
  const { session } = await connectSession(context, [{ liveAmendments }, { index: 1 }]);
  assert.equal(session.primary?.endpoint.index, 1);
});

test("a client leaves a revoked primary, and discards its denial", async (context) => {
  const askedGateways: number[] = [];
  const scripts = [0, 1].map(
    (index): Script => ({
      index,
      onMessage: ({ body }) => body.case === "getHistory" && !body.value.signedOutcomes && askedGateways.push(index),
    }),
  );
  const { network, session } = await connectSession(context, scripts);
  const revoked = session.primary;
  await network.applyLiveAmendment(signRevocation(9000));
  assert.equal((await confirmExpiries(session, [LOCATION], 0)).error, undefined);
  assert.deepEqual([askedGateways, revoked?.isClosed], [[1], true]);
});

test("a client with only a revoked gateway needs the ledger nodes' denial", async (context) => {
  const stopReason = new Error("the client has asked for the ledger nodes' lists");
  const script: Script = {};
  const { network, session } = await connectSession(context, [script]);
  script.overrideReply = ({ body }) => {
    if (body.case === "getHistory" && body.value.signedOutcomes) {
      session.stop(stopReason);
      return { case: "error", value: { code: ErrorCode.UNAVAILABLE } };
    }
    return undefined;
  };
  await network.applyLiveAmendment(signRevocation(9000));
  assert.equal((await confirmExpiries(session, [LOCATION], 0)).error, stopReason);
});
