import assert from "node:assert/strict";
import { join } from "node:path";
import { type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { create } from "@bufbuild/protobuf";
import { Deferred } from "../src/deferred.js";
import { ErrorCode, RefusalSchema, TraderQuotaSchema } from "../src/generated/kiwara/v1/gateway_pb.js";
import {
  Client,
  type ClientOptions,
  EnvelopeError,
  type GatewayError,
  Network,
  PrivateKey,
  ResultCode,
  Side,
  TimeInForce,
  verifyAcknowledgment,
} from "../src/index.js";
import { runCommand, startDemo } from "./demo.js";
import { type ProxyFault, startFaultyProxy } from "./proxy.js";

const demo = await startDemo("--reveal-mode", "escrow");
const network = Network.fromJson(await demo.readText("network.json"));
const trader = { id: 1, key: PrivateKey.fromPem(await demo.readText("trader.key")) };
const transfer = { kind: "transfer", source: 2n, destination: 1n, asset: 0, amount: 5n } as const;

async function connectClient(context: TestContext, options: Partial<ClientOptions> = {}): Promise<Client> {
  const client = await Client.connect({ network, trader, ...options });
  context.after(() => client.close());
  return client;
}

async function startProxyGateway(context: TestContext, fault: ProxyFault) {
  return { url: await startFaultyProxy(context, demo.consoleUrl, fault), index: 0 };
}

async function getSourceBalance(client: Client): Promise<bigint> {
  const { balances } = await client.getBalances(transfer.source);
  return balances.find(({ asset }) => asset === transfer.asset)?.amount ?? 0n;
}

/** Submits the transfer through a proxy with `fault`, closes the client, and returns the handle of the error. */
async function abandonTransfer(
  context: TestContext,
  fault: Partial<ProxyFault>,
  expiryBatches: number,
): Promise<string> {
  const gateway = await startProxyGateway(context, {
    trigger: "submit",
    isDelivered: false,
    isSilent: true,
    onTrigger: () => client.close(),
    ...fault,
  });
  const client: Client = await connectClient(context, { gateways: [gateway], expiryBatches });
  const error: unknown = await client.execute(transfer).catch((reason: unknown) => reason);
  assert(error instanceof EnvelopeError && error.status === "unknown" && error.handle);
  return error.handle;
}

for (const fault of [
  { trigger: "submit", isDelivered: false, isSilent: false },
  { trigger: "submit", isDelivered: true, isSilent: false },
  { trigger: "submit", isDelivered: false, isSilent: true },
  { trigger: "submit", isDelivered: true, isSilent: true },
  { trigger: "submit", isDelivered: false, isSilent: false, keepsForwarding: true },
  { trigger: "acknowledgments", isDelivered: true, isSilent: false },
  { trigger: "acknowledgments", isDelivered: true, isSilent: true },
  { trigger: "requestSubkeys", isDelivered: true, isSilent: false },
] satisfies ProxyFault[]) {
  test(`a transfer takes effect exactly once after the gateway fault ${JSON.stringify(fault)}`, async (context) => {
    const initialBalance = await getSourceBalance(await connectClient(context));
    const failures: Error[] = [];
    const gateways = [await startProxyGateway(context, fault), 1];
    const client = await connectClient(context, { gateways, onConnection: (error) => error && failures.push(error) });
    await client.execute(transfer);
    assert.equal(await getSourceBalance(client), initialBalance - transfer.amount);
    assert.equal(failures.length, 1);
  });
}

test("concurrent orders beyond the trader's quota are spread over batches", async (context) => {
  const client = await connectClient(context);
  const order = {
    account: 2n,
    instrument: "ACME-USD",
    side: Side.BUY,
    quantity: "1",
    price: "1.00",
    timeInForce: TimeInForce.ONE_BATCH,
  };
  const orderCount = 1.25 * Number(network.file.parameters.trader_quota_slots);
  const placed = await Promise.all(Array.from({ length: orderCount }, () => client.placeOrder(order)));
  assert.ok(new Set(placed.map(({ batch }) => batch)).size >= 2);
});

test("a silent gateway is kept while no other one answers", async (context) => {
  let subscriptionCount = 0;
  const fault: ProxyFault = { editReply: ({ body }) => (subscriptionCount += Number(body.case === "subscribed")) };
  const client = await connectClient(context, { gateways: [await startProxyGateway(context, fault)] });
  fault.roundTripMs = 4000;
  await getSourceBalance(client);
  assert.equal(subscriptionCount, 1);
});

test("a round trip beyond the reveal window costs only time", async (context) => {
  const gateways = [await startProxyGateway(context, { roundTripMs: 170 })];
  const submission = (await connectClient(context, { gateways })).submit(transfer);
  const acknowledgment = await submission.acknowledged;
  assert.equal(acknowledgment.gateway_proof.certificate.header.epoch, 1);
  await verifyAcknowledgment(network, JSON.parse(JSON.stringify(acknowledgment)));
  assert.deepEqual((await submission.settled).codes, [ResultCode.OK]);
});

test("an acknowledgment may follow the outcome, and a lost one does not affect it", async (context) => {
  for (const delayMs of [1000, undefined]) {
    const gateways = [await startProxyGateway(context, { trigger: "acknowledgments", delayMs, keepsForwarding: true })];
    const { acknowledged, settled } = (await connectClient(context, { gateways })).submit(transfer);
    const { batch } = await settled;
    if (delayMs) {
      assert.equal(BigInt((await acknowledged).batch), batch);
    } else {
      await assert.rejects(acknowledged, /its acknowledgment was lost/);
    }
  }
});

test("an envelope that arrives 20 batches after its client has exited is applied and resolved", async (context) => {
  const client = await connectClient(context);
  const initialBalance = await getSourceBalance(client);
  const handle = await abandonTransfer(context, { isDelivered: true, delayMs: 4000 }, 50);
  await sleep(1000);
  assert.equal(await getSourceBalance(client), initialBalance);
  const { state, codes, batch } = await client.resolve(handle);
  assert.deepEqual([state, codes], ["applied", [ResultCode.OK]]);
  assert.equal(await getSourceBalance(client), initialBalance - transfer.amount);

  const flags = [
    "--network",
    join(demo.directory, "network.json"),
    "--key",
    join(demo.directory, "trader.key"),
    "--trader",
    "1",
    "--json",
  ];
  const { stdout } = await runCommand(demo.executable, ["resolve", handle, ...flags]);
  assert.deepEqual(JSON.parse(stdout), { state: "applied", result: "ok", batch: Number(batch) });
});

/** Starts a gateway that claims a cut of the next day. `claimed` resolves with its first such reply to a probe. */
async function startLyingGateway(context: TestContext, fault: ProxyFault = {}) {
  const claimed = new Deferred<void>();
  const gateway = await startProxyGateway(context, {
    ...fault,
    editReply({ body }) {
      if (body.case === "hello" && body.value.progress) {
        body.value.progress.cutBatch += 432_000n;
      } else if (body.case === "progress") {
        body.value.cutBatch += 432_000n;
        claimed.resolve();
      }
    },
  });
  return { gateway, claimed: claimed.promise };
}

test("a standby's uncertified cut affects no envelope", async (context) => {
  const { gateway, claimed } = await startLyingGateway(context);
  const client = await connectClient(context, { gateways: [1, gateway] });
  await claimed;
  assert.deepEqual((await client.submit(transfer).settled).codes, [ResultCode.OK]);
});

test("nothing is sealed for the primary's uncertified distant cut", async (context) => {
  const client = await connectClient(context, { gateways: [(await startLyingGateway(context)).gateway] });
  await assert.rejects(client.execute(transfer), { status: "refused", message: /the gateway's last cut/ });
});

test("a primary's uncertified cut does not outlast a failover", async (context) => {
  const failed = new Deferred<void>();
  const { gateway } = await startLyingGateway(context, { trigger: "requestSubkeys" });
  const onConnection = (error?: Error) => error && failed.resolve();
  const client = await connectClient(context, { gateways: [gateway, 1], disableStandby: true, onConnection });
  await failed.promise;
  assert.deepEqual((await client.submit(transfer).settled).codes, [ResultCode.OK]);
});

test("a refusal frees no slot while a copy at a lost gateway can be cut", async (context) => {
  const refusedIds: string[] = [];
  const refusedTwice = new Deferred<void>();
  const editReply: ProxyFault["editReply"] = (message) => {
    const { body } = message;
    if (body.case === "authenticated") {
      body.value.quotas = [create(TraderQuotaSchema, { trader: trader.id, quotaSlots: 1 })];
    } else if (body.case === "settledBatch") {
      body.value.traders = [];
    } else if (body.case === "acknowledgments") {
      const { envelopeIds } = body.value;
      const value = create(RefusalSchema, { envelopeIds, error: { code: ErrorCode.OVERLOADED } });
      message.body = { case: "refusal", value };
      refusedIds.push(envelopeIds.join());
      if (refusedIds.length === 2) refusedTwice.resolve();
    }
  };
  const gateways = [
    await startProxyGateway(context, { editReply, trigger: "submit" }),
    await startProxyGateway(context, { editReply }),
  ];
  const client = await connectClient(context, { gateways, disableStandby: true });
  client.submit(transfer);
  client.submit(transfer);
  await refusedTwice.promise;
  await sleep(1000);
  assert.equal(new Set(refusedIds).size, 1);
});

test("refusals in a stall use no retry of a cancel", async (context) => {
  const stallRefusalCount = 3;
  let copyCount = 0;
  const editReply: ProxyFault["editReply"] = (message) => {
    const { body } = message;
    if (body.case === "settledBatch" && copyCount <= stallRefusalCount) {
      body.value.traders = [];
    } else if (body.case === "acknowledgments") {
      copyCount++;
      const refusal = { envelopeIds: body.value.envelopeIds, error: { code: ErrorCode.OVERLOADED }, credit: {} };
      if (copyCount <= stallRefusalCount) message.body = { case: "refusal", value: create(RefusalSchema, refusal) };
    }
  };
  const client = await connectClient(context, { gateways: [await startProxyGateway(context, { editReply })] });
  await client.submit({ kind: "cancelAll" }).acknowledged;
  assert.equal(copyCount, stallRefusalCount + 1);
});

test("a refused envelope is not sent again after a later one", async (context) => {
  const answeredIds: string[] = [];
  const [refused, hidden] = [new Deferred<void>(), new Deferred<void>()];
  let isHidden = false;
  const editReply: ProxyFault["editReply"] = (message) => {
    const { body } = message;
    if (body.case === "settledBatch" && body.value.traders.length > 0 && !isHidden) {
      [body.value.traders, isHidden] = [[], true];
      hidden.resolve();
    } else if (body.case === "acknowledgments" && answeredIds.push(body.value.envelopeIds.join()) === 1) {
      const error = { code: ErrorCode.OVERLOADED, retryAfterMs: 2000 };
      message.body = { case: "refusal", value: create(RefusalSchema, { envelopeIds: body.value.envelopeIds, error }) };
      refused.resolve();
    }
  };
  const client = await connectClient(context, { gateways: [await startProxyGateway(context, { editReply })] });
  client.submit(transfer);
  await Promise.all([refused.promise, hidden.promise]);
  await client.submit({ kind: "cancelAll" }).acknowledged;
  const laterIndex = answeredIds.length;
  await sleep(3000);
  assert(!answeredIds.slice(laterIndex).includes(answeredIds[0] ?? ""));
});

/** Starts a gateway that forwards envelopes, claims to have refused them, and hides all records. */
function startHidingGateway(context: TestContext, batchLead: bigint, keepsCertificate = false) {
  return startProxyGateway(context, {
    editReply(message) {
      const { body } = message;
      if (body.case === "acknowledgments") {
        const error = { code: ErrorCode.OVERLOADED, retryAfterMs: 60_000 };
        message.body = {
          case: "refusal",
          value: create(RefusalSchema, { envelopeIds: body.value.envelopeIds, error }),
        };
      } else if (body.case === "history") {
        body.value.batches = [];
      } else if (body.case === "settledBatch" && body.value.traders.length > 0) {
        const certificate = keepsCertificate ? body.value.certificate : new Uint8Array();
        Object.assign(body.value, { batch: body.value.batch + batchLead, traders: [], certificate });
      }
    },
  });
}

for (const batchLead of [0n, 8n]) {
  test(`records arrive although a gateway hides them in a batch ${batchLead} ahead`, async (context) => {
    const streamed: bigint[] = [];
    const client = await connectClient(context, {
      gateways: [await startHidingGateway(context, batchLead), 1],
      expiryBatches: 10,
      onSettlement: ({ batch, traders }) => traders.length > 0 && streamed.push(batch),
    });
    const { batch } = await client.execute(transfer);
    assert.ok(streamed.includes(batch));
  });
}

test("an outcome that the only gateway hides gives a verifying client the status unknown", async (context) => {
  const gateway = await startHidingGateway(context, 0n, true);
  const alone = await connectClient(context, { gateways: [gateway], expiryBatches: 10, verifySettlements: true });
  const error: unknown = await alone.execute(transfer).catch((reason: unknown) => reason);
  assert(error instanceof EnvelopeError && error.status === "unknown" && error.handle);
  await assert.rejects(alone.resolve(error.handle), { status: "unknown", handle: error.handle });
  const client = await connectClient(context, { gateways: [gateway, 1], disableStandby: true });
  assert.equal((await client.resolve(error.handle)).state, "applied");
});

test("the only gateway's denial of an outcome is definite", async (context) => {
  const gateways = [await startProxyGateway(context, { trigger: "submit", keepsForwarding: true })];
  const alone = await connectClient(context, { gateways, expiryBatches: 10 });
  await assert.rejects(alone.execute(transfer), { status: "expired" });
  assert.equal((await alone.resolve(await abandonTransfer(context, {}, 5))).state, "expired");
});

test("the ledger nodes confirm an expiry to a verifying client with one gateway", async (context) => {
  const gateways = [await startProxyGateway(context, { trigger: "submit", keepsForwarding: true })];
  const alone = await connectClient(context, { gateways, expiryBatches: 10, verifySettlements: true });
  await assert.rejects(alone.execute(transfer), { status: "expired" });
  assert.equal((await alone.resolve(await abandonTransfer(context, {}, 5))).state, "expired");
});

test("the ledger nodes confirm an expiry while the second gateway is dead, but no hidden outcome", async (context) => {
  // This is gateway 0, so every hello fails as that of the wrong gateway.
  const dead = { url: demo.consoleUrl, index: 1 };
  const dropping = await startProxyGateway(context, { trigger: "submit", keepsForwarding: true });
  const client = await connectClient(context, { gateways: [dropping, dead], expiryBatches: 10 });
  await assert.rejects(client.execute(transfer), { status: "expired" });

  const hiding = await startHidingGateway(context, 0n, true);
  const deceived = await connectClient(context, { gateways: [hiding, dead], expiryBatches: 10 });
  const execution = deceived.execute(transfer).catch((reason: unknown) => reason);
  await sleep(8000);
  deceived.close();
  const error = await execution;
  assert(error instanceof EnvelopeError && error.status === "unknown");
});

test("an envelope that never arrives resolves to expired", async (context) => {
  const handle = await abandonTransfer(context, {}, 5);
  const client = await connectClient(context);
  assert.equal((await client.resolve(handle)).state, "expired");
  await assert.rejects(client.resolve(handle.slice(1)), /is mistyped/);
});

/** Proposes, signs and submits the amendment that the flags in `change` describe. */
async function amendNetwork(effectiveBatch: bigint, change: readonly string[]): Promise<void> {
  const path = `amendment-${effectiveBatch}.json`;
  const runAmendment = (command: string, ...flags: string[]) =>
    runCommand(demo.executable, ["amendment", command, path, ...flags], { cwd: demo.directory });
  await runAmendment(
    "propose",
    "--network",
    "network.json",
    "--check-with",
    "matcher-0",
    "--effective-batch",
    String(effectiveBatch),
    ...change,
  );
  for (const matcher of [0, 1, 2, 3, 4]) {
    await runAmendment("sign", "--network", "network.json", "--key", `matcher-${matcher}/node.key`);
  }
  await runAmendment("submit", "matcher-0");
}

test("transfers take effect once across a new epoch and switches of the reveal mode", async (context) => {
  const client = await connectClient(context);
  const initialBalance = await getSourceBalance(client);
  const settled: Promise<unknown>[] = [];
  let epoch: number | undefined = 1;
  // The reveal window must not fail a transfer on a slow machine.
  const windowBatch = client.settledBatch + 40n;
  await amendNetwork(windowBatch, ["--set", "reveal_window_ms=2000"]);
  for (const [change, expectedEpoch] of [
    [["--escrow-epoch"], 2],
    [["--set", "reveal_mode=trader"], undefined],
    [["--set", "reveal_mode=escrow"], 3],
  ] as const) {
    await amendNetwork(client.settledBatch + 41n, change);
    while (epoch !== expectedEpoch) {
      const submission = client.submit(transfer);
      const observed = submission.acknowledged.then(({ gateway_proof }) => {
        epoch = gateway_proof.certificate.header.epoch;
      });
      settled.push(Promise.all([observed, submission.settled]));
      await sleep(40);
    }
  }
  await Promise.all(settled);
  assert.equal(await getSourceBalance(client), initialBalance - BigInt(settled.length) * transfer.amount);
});

test("the operation of a read-only key is refused without waiting for subkeys", async (context) => {
  const key = PrivateKey.generate();
  await (await connectClient(context)).execute({ kind: "addReadOnlyKey", key: key.publicKey });
  const reader = await connectClient(context, { trader: { id: trader.id, key } });
  await assert.rejects(reader.execute({ kind: "cancelAll" }), (error: EnvelopeError) => {
    assert.deepEqual([error.status, (error.cause as GatewayError).code], ["refused", ErrorCode.PERMISSION_DENIED]);
    return true;
  });
});
