import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { type Endpoint, listEndpoints } from "../src/endpoints.js";
import { GatewayOrder } from "../src/gateway-order.js";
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

test("a gateway's future address is dialed only after its current one, and a pending gateway not at all", () => {
  const { network: file } = readFixture("trader/clientcore/testdata/vectors.json");
  const { amendments } = readFixture("protocol/testdata/member_change.json");
  file.gateways[0].client_address = "current.example:7000";
  const network = new Network({ ...file, live_amendments: amendments });
  const moveBatch = BigInt(amendments[2].effective_batch);
  const view = { certifiedBatch: moveBatch - 1n, servingGateways: network.listServingGateways(moveBatch) };
  const order = new GatewayOrder(listEndpoints(network, [0, 1, 2], true), false, view);
  const moved = order.endpoints[0] as Endpoint;
  const selectHost = () => order.selectUrl(moved).host;
  const { client_address } = file.gateways[0];
  assert.deepEqual([selectHost(), selectHost(), selectHost()], [client_address, "moved.example:7000", client_address]);
  order.recordHello(moved);
  assert.equal(selectHost(), client_address);
  view.certifiedBatch = moveBatch;
  assert.deepEqual([selectHost(), selectHost()], ["moved.example:7000", "moved.example:7000"]);

  assert.equal(order.selectEndpoint(order.endpoints.slice(0, 2)), undefined);
  view.servingGateways = network.listServingGateways(moveBatch + 1n);
  assert.equal(order.selectEndpoint(order.endpoints.slice(0, 2))?.index, 2);
});

test("a revoked gateway is neither dialed nor counted as a second gateway", () => {
  const { network: file } = readFixture("trader/clientcore/testdata/vectors.json");
  const amendments = readFixture("protocol/testdata/member_change.json").amendments.slice(0, 3);
  amendments[2].change.arguments.address = "revoked.invalid:1";
  const network = new Network({ ...file, live_amendments: amendments });
  const view = { certifiedBatch: 0n, servingGateways: network.listServingGateways(0) };
  const order = new GatewayOrder(listEndpoints(network, [0, 1], true), false, view);
  assert.deepEqual([order.listRaced()[0]?.index, order.selectEndpoint([])?.index], [1, 1]);
  assert.equal(order.hasSecondGateway, false);
});

test("an amendment cannot select keys that an earlier one has replaced", async () => {
  const { network: file, amendments: stored } = readFixture("trader/clientcore/testdata/vectors.json");
  const [rules, replacement, move] = readFixture("protocol/testdata/member_change.json").amendments;
  const createNetwork = (keyBatch: number) =>
    new Network({ ...file, live_amendments: [rules, { ...replacement, key_batch: keyBatch }] });
  await assert.rejects(createNetwork(1).applyLiveAmendment(move), /key_batch is 0/);
  await assert.rejects(createNetwork(0).applyAmendment(stored[0]), /replaces the key of its signer matcher:0/);
});
