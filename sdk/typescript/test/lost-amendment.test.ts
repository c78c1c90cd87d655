import assert from "node:assert/strict";
import { test } from "node:test";
import type { LiveAmendment } from "../src/amendment.js";
import { Writer } from "../src/bytes.js";
import { ChainView } from "../src/chain-view.js";
import { computeHistoryDigest } from "../src/history-confirmation.js";
import { Client } from "../src/index.js";
import { applyLiveAmendments } from "../src/live-amendments.js";
import { Network } from "../src/network.js";
import {
  certifyCut,
  createFixtureNetwork,
  signAmendment,
  signQuorum,
  startScriptedGateway,
} from "./scripted-gateway.js";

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

/** Returns replacements of `count` matchers' keys, in batches 100, 200 and so on, that all have key_batch 0. */
function replaceKeysTogether(count: number): LiveAmendment[] {
  return Array.from({ length: count }, (_, index) => {
    const member = { node: `matcher:${index}`, name: "new", key: `0${index}`.repeat(32), epoch: "1", address: "new:1" };
    return signAmendment(index + 1, 100 * (index + 1), { kind: "member", arguments: member });
  });
}

const RECOVERY = { kind: "recovery", arguments: { last_batch: "20" } };
const loadNetwork = (amendments: LiveAmendment[]) =>
  new Network({ ...createFixtureNetwork().file, live_amendments: amendments });

test("keys that the network file replaces together cannot sign another amendment", async () => {
  const change = { kind: "parameters", arguments: { batch_interval_ms: "50" } };
  await loadNetwork(replaceKeysTogether(2)).applyLiveAmendment(signAmendment(3, 9000, change));
  const network = loadNetwork(replaceKeysTogether(3));
  await assert.rejects(network.applyLiveAmendment(signAmendment(4, 9000, change)), /2 are not replaced by batch 300/);
});

test("keys that a gateway reports as replaced retire with their batch", async () => {
  const view = new ChainView(createFixtureNetwork());
  for (const amendment of replaceKeysTogether(5)) {
    await view.network.applyLiveAmendment(amendment);
  }
  view.advanceCertified(300n);
  for (const forged of [signAmendment(6, 9000, { kind: "escrow-epoch" }), signAmendment(1, 9000, RECOVERY)]) {
    await assert.rejects(view.network.applyLiveAmendment(forged), /too few of its signers' keys remain/);
  }
});

test("a recovery from a gateway drops no amendment of the network file", async () => {
  const network = loadNetwork(replaceKeysTogether(1));
  await assert.rejects(network.applyLiveAmendment(signAmendment(1, 451, RECOVERY)), /the network file has another/);
});

test("a client stops once two gateways need a newer network file", async (context) => {
  const pending = replaceKeysTogether(3);
  for (const amendments of [[...pending, signAmendment(4, 451, RECOVERY)], [signAmendment(1, 451, RECOVERY)]]) {
    const liveAmendments = amendments.map((amendment) => Buffer.from(JSON.stringify(amendment)));
    const startGateway = (index: number) => startScriptedGateway(context, { index, cutBatch: 460, liveAmendments });
    const gateways = [await startGateway(0), await startGateway(1)];
    const connect = () => Client.connect({ network: loadNetwork(pending), gateways });
    await assert.rejects(connect(), /^Error: live amendment .* connect again with a current network file$/);
    gateways[1] = await startScriptedGateway(context, { index: 1, cutBatch: 50 });
    (await connect()).close();
  }
});

/** Offers a new client the plan that resumes at batch 451, and returns the number of recoveries that it then has. */
async function offerPlan(cutBatch?: number, epoch?: number): Promise<number> {
  const view = new ChainView(createFixtureNetwork());
  const certificate = cutBatch ? certifyCut(view.network, cutBatch, 0, epoch) : undefined;
  const plan = Buffer.from(JSON.stringify(signAmendment(1, 451, RECOVERY)));
  await applyLiveAmendments(view, [plan], certificate).catch(() => {});
  return view.network.recoveries.length;
}

test("an abandoned plan is refused", async () => {
  const recoveryCounts = await Promise.all([offerPlan(), offerPlan(450), offerPlan(451, 1), offerPlan(451, 1001)]);
  assert.deepEqual(recoveryCounts, [0, 0, 0, 1]);
});

test("known bug 700: before rules 4 and under trader reveals, an abandoned plan is adopted after its resume batch", async () => {
  const recoveryCount = await offerPlan(600);
  assert.throws(() => assert.equal(recoveryCount, 0));
});

const RULES_4 = { kind: "parameters", arguments: { rules_version: "4" } };
const encodeAll = (amendments: LiveAmendment[]) =>
  amendments.map((amendment) => Buffer.from(JSON.stringify(amendment)));

/** Returns the confirmations of `amendments` by the original keys of `signers`. */
function confirmHistory(amendments: LiveAmendment[], ...signers: number[]): Uint8Array[] {
  const network = createFixtureNetwork();
  const signatures = signQuorum(network, computeHistoryDigest(network, amendments));
  return signers.map((signer) =>
    new Writer()
      .writeUint("count", amendments.length, 4)
      .writeUint("key_batch", 0, 8)
      .writeUint("signer", signer, 1)
      .writeHex("signature", signatures[signer]?.signature ?? "", 64)
      .toBytes(),
  );
}

test("from rules 4, a recovery needs history confirmations", async () => {
  const running = [signAmendment(1, 1, RULES_4)];
  const planned = [...running, signAmendment(2, 451, RECOVERY)];
  const replanned = [...running, signAmendment(2, 461, RECOVERY)];
  const adoptPlan = async (confirmations: Uint8Array[]) => {
    const view = new ChainView(createFixtureNetwork());
    await applyLiveAmendments(view, encodeAll(planned), certifyCut(view.network, 600), confirmations).catch(() => {});
    return view.network.recoveries.length;
  };
  assert.equal(await adoptPlan([]), 0);
  assert.equal(await adoptPlan(confirmHistory(running, 0, 1, 2)), 0);
  assert.equal(await adoptPlan(confirmHistory(replanned, 0, 1, 2)), 0);
  assert.equal(await adoptPlan(confirmHistory(planned, 0, 1, 1)), 0);
  assert.equal(await adoptPlan([...confirmHistory(replanned, 3), ...confirmHistory(planned, 0, 1, 2)]), 1);
});

test("from rules 4, a change that a plan can add needs history confirmations", async () => {
  const running = [signAmendment(1, 1, RULES_4)];
  const key = "02".repeat(32);
  const changes: LiveAmendment["change"][] = [
    { kind: "member", arguments: { node: "ledger:0", name: "next", key, epoch: "0", address: "next.example:7000" } },
    { kind: "placement", arguments: { "revoke-0": "" } },
    { kind: "trader-key", arguments: { trader: "1", key } },
  ];
  for (const change of changes) {
    const changed = [...running, signAmendment(2, 451, change)];
    const view = new ChainView(createFixtureNetwork());
    await applyLiveAmendments(view, encodeAll(changed), undefined, confirmHistory(running, 0, 1, 2));
    assert.deepEqual(view.network.liveAmendments, running);
    await applyLiveAmendments(view, encodeAll(changed), undefined, confirmHistory(changed, 0, 1, 2));
    assert.deepEqual(view.network.liveAmendments, changed);
  }
});

test("from rules 4, an amendment that replaced keys confirm needs history confirmations", async () => {
  const running = [...replaceKeysTogether(2), signAmendment(3, 300, RULES_4)];
  const unsubmitted = signAmendment(4, 9000, { kind: "escrow-epoch" });
  const forged = [...running, { ...unsubmitted, confirmations: unsubmitted.confirmations?.slice(0, 3) }];
  const view = new ChainView(loadNetwork(running));
  const adoptAmendment = async (confirmations: Uint8Array[]) => {
    await applyLiveAmendments(view, encodeAll(forged), undefined, confirmations);
    return view.network.liveAmendments;
  };
  assert.deepEqual(await adoptAmendment([]), running);
  assert.deepEqual(await adoptAmendment(confirmHistory(forged, 0, 1, 2)), running);
  assert.deepEqual(await adoptAmendment(confirmHistory(forged, 2, 3, 4)), forged);
});

test("a hello with an unconfirmed amendment is accepted", async (context) => {
  const published = replaceKeysTogether(2);
  const proven = [...published, signAmendment(3, 8000, { kind: "escrow-epoch" })];
  const unproven = signAmendment(4, 9000, RULES_4);
  const liveAmendments = encodeAll([
    ...proven,
    { ...unproven, confirmations: unproven.confirmations?.slice(0, 3) },
    signAmendment(5, 9100, { kind: "escrow-epoch" }),
  ]);
  const network = loadNetwork(published);
  const gateways = [await startScriptedGateway(context, { index: 0, cutBatch: 50, liveAmendments })];
  (await Client.connect({ network, gateways })).close();
  assert.deepEqual(network.liveAmendments, proven);
});
