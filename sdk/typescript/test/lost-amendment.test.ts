import assert from "node:assert/strict";
import { test } from "node:test";
import { encodeLiveAmendment, type LiveAmendment } from "../src/amendment.js";
import { createFixtureNetwork, signQuorum } from "./scripted-gateway.js";

function signAmendment(sequence: number, effectiveBatch: number, change: LiveAmendment["change"]): LiveAmendment {
  const network = createFixtureNetwork();
  const amendment = { sequence, key_batch: 0, effective_batch: effectiveBatch, change, signatures: [] };
  const sign = (isConfirmation: boolean) =>
    signQuorum(network, network.computeDigest("live-amendment", encodeLiveAmendment(amendment, isConfirmation)));
  return { ...amendment, signatures: sign(false), confirmations: sign(true) };
}

test("a recovery replaces the amendment that it has lost", async () => {
  const network = createFixtureNetwork();
  const change = { kind: "parameters", arguments: { batch_interval_ms: "100" } };
  const lost = signAmendment(1, 9000, change);
  const recovery = signAmendment(1, 451, { kind: "recovery", arguments: { last_batch: "20" } });
  await network.applyLiveAmendment(lost);
  await assert.rejects(network.applyLiveAmendment({ ...recovery, signatures: lost.signatures }), /is invalid/);
  await assert.rejects(network.applyLiveAmendment(recovery, 451n), /a recovery after batch 451/);
  await network.applyLiveAmendment(recovery, 30n);
  assert.deepEqual(network.findRecovery(30n), { lastBatch: 20n, resumeBatch: 451n });
  assert.equal(network.getParameters(9000).batch_interval_ms, 200);
  await assert.rejects(network.applyLiveAmendment(lost), /expected the known one/);
  await network.applyLiveAmendment(signAmendment(2, 600, change));
});

test("a signature that fails after an unknown amendment names that amendment", async () => {
  const network = createFixtureNetwork();
  const amendment = signAmendment(1, 50, { kind: "later-key-change" });
  await network.applyLiveAmendment(amendment);
  const verifyAt = (batch: number) => network.verifyQuorum(batch, new Uint8Array(32), amendment.signatures);
  await assert.rejects(verifyAt(50), /too old for live amendment 1/);
  await assert.rejects(verifyAt(49), (error: Error) => !error.message.includes("too old"));
});
