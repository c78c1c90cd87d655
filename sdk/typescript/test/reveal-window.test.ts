import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { fromBinary } from "@bufbuild/protobuf";
import { ClientFrameSchema } from "../src/generated/kiwara/v1/gateway_pb.js";
import { Client, EnvelopeError, Network, PrivateKey } from "../src/index.js";
import { Link } from "../src/link.js";
import { Outbox } from "../src/outbox.js";
import { startDemo } from "./demo.js";
import { type ProxyFault, startFaultyProxy } from "./proxy.js";

// cluster.test.ts injects these faults with a long reveal window. Here the window is the default
// one, and a transfer may fail only for a cause that the test has measured.
const demo = await startDemo("--reveal-mode", "trader");
const network = Network.fromJson(await demo.readText("network.json"));
const trader = { id: 1, key: PrivateKey.fromPem(await demo.readText("trader.key")) };
const transfer = { kind: "transfer", source: 2n, destination: 1n, asset: 0, amount: 5000 } as const;
const DEFAULT_REVEAL_WINDOW_MS = 150;

async function getSourceBalance(client: Client): Promise<bigint> {
  const { balances } = await client.getBalances(transfer.source);
  return balances.find(({ asset }) => asset === transfer.asset)?.amount ?? 0n;
}

/** Connects through a faulty proxy, and records the delay of each reconnect and the time of each reveal. */
async function connectObservedClient(context: TestContext, fault: ProxyFault) {
  const reconnectDelaysMs: unknown[] = [];
  const revealTimesMs: number[] = [];
  let hasResent = false;
  const timers = context.mock.method(globalThis, "setTimeout");
  const sendFrame = Reflect.get(Link.prototype, "sendFrame");
  context.mock.method(Link.prototype, "sendFrame", function (this: Link, frame: Parameters<Link["sendFrame"]>[0]) {
    const cases = fromBinary(ClientFrameSchema, frame).messages.map(({ body }) => body.case);
    hasResent ||= cases.includes("submit") && this.endpoint.index === 1;
    if (cases.includes("reveal")) {
      revealTimesMs.push(Date.now());
    }
    sendFrame.call(this, frame);
  });
  const client = await Client.connect({
    network,
    trader,
    gateways: [{ url: await startFaultyProxy(context, demo.consoleUrl, fault), index: 0 }, 1],
    // A standby takes over before the failure is reported, without a timer.
    onConnection: (error) => error && reconnectDelaysMs.push(hasResent ? 0 : timers.mock.calls.at(-1)?.arguments[1]),
  });
  context.after(() => client.close());
  return { client, reconnectDelaysMs, revealTimesMs };
}

for (const fault of [
  { trigger: "submit", isDelivered: false, isSilent: false },
  { trigger: "submit", isDelivered: true, isSilent: false },
  { trigger: "submit", isDelivered: false, isSilent: true },
  { trigger: "reveal", isDelivered: false, isSilent: false },
] satisfies ProxyFault[]) {
  test(`a transfer survives ${JSON.stringify(fault)} unless the reveal window has passed`, async (context) => {
    const settlements = context.mock.method(Outbox.prototype, "handleSettlement");
    const { client, reconnectDelaysMs, revealTimesMs } = await connectObservedClient(context, fault);
    const initialBalance = await getSourceBalance(client);
    const submission = client.submit(transfer);
    const [acknowledged, settled] = await Promise.allSettled([submission.acknowledged, submission.settled]);

    assert.deepEqual(reconnectDelaysMs, [0]);
    // The division discards a withholding fee.
    const transferCount = (initialBalance - (await getSourceBalance(client))) / BigInt(transfer.amount);
    assert.equal(transferCount, settled.status === "fulfilled" ? 1n : 0n);
    if (settled.status === "fulfilled") {
      return;
    }
    const error: unknown = settled.reason;
    assert(error instanceof EnvelopeError);
    assert.equal(error.status, "unrevealed");
    const acknowledgment = acknowledged.status === "fulfilled" ? acknowledged.value : undefined;
    if (!acknowledgment || acknowledgment.gateway_proof.certificate.header.batch > acknowledgment.batch) {
      assert(fault.isDelivered, "the retry was acknowledged after its batch, although it was the only copy");
      context.diagnostic("a cut separated the original from its retry");
      return;
    }
    const cut = settlements.mock.calls.find((call) => call.arguments[0].batch === error.batch)?.arguments[0];
    const revealDelayMs = Number(revealTimesMs.at(-1)) - Number(cut?.timeMs);
    assert.equal(revealTimesMs.length, fault.trigger === "reveal" ? 2 : 1);
    assert(revealDelayMs >= DEFAULT_REVEAL_WINDOW_MS / 2, `a reveal ${revealDelayMs} ms after the cut was rejected`);
    context.diagnostic(`the reveal was sent ${revealDelayMs} ms after the cut`);
  });
}
