import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Network } from "../src/index.js";

function readFixture(path: string) {
  return JSON.parse(readFileSync(new URL(`../../../internal/${path}`, import.meta.url), "utf8"));
}

test("a confirmed live amendment changes parameters from its effective batch", async () => {
  const network = new Network(readFixture("trader/clientcore/testdata/vectors.json").network);
  const amendment = readFixture("protocol/testdata/live_amendment.json");
  const applyEdited = (fields: object) => network.applyLiveAmendment({ ...amendment, ...fields });
  await assert.rejects(applyEdited({ effective_batch: 1 }), /is invalid/);
  await assert.rejects(applyEdited({ confirmations: amendment.signatures }), /is invalid/);
  await assert.rejects(applyEdited({ confirmations: amendment.confirmations.slice(0, 2) }), /signature count is 2/);
  await Promise.all([applyEdited({}), applyEdited({ confirmations: amendment.confirmations.slice(0, 3) })]);
  assert.deepEqual(network.getParameters(499n), network.file.parameters);
  assert.deepEqual(network.getParameters(500n), {
    ...network.file.parameters,
    batch_interval_ms: 100,
    rules_version: 2,
  });
});

test("a live amendment replaces a matcher's key from its effective batch", async () => {
  const { amendments, digest, signatures } = readFixture("protocol/testdata/member_change.json");
  const [rules, amendment] = amendments;
  const network = new Network(readFixture("trader/clientcore/testdata/vectors.json").network);
  await network.applyLiveAmendment(rules);
  const verifyAt = (batch: number) => network.verifyQuorum(batch, Buffer.from(digest, "hex"), signatures);
  await assert.rejects(verifyAt(amendment.effective_batch), /matcher 0/);
  await network.applyLiveAmendment(amendment);
  await verifyAt(amendment.effective_batch);
  await assert.rejects(verifyAt(amendment.effective_batch - 1), /matcher 0/);
});

test("a network file's live amendments add and move gateways", () => {
  const { network: file } = readFixture("trader/clientcore/testdata/vectors.json");
  const network = new Network({
    ...file,
    live_amendments: readFixture("protocol/testdata/member_change.json").amendments,
  });
  assert.deepEqual(
    network.gateways.map(({ client_address }) => client_address),
    ["moved.example:7000", file.gateways[1].client_address, "added.example:7000"],
  );
});
