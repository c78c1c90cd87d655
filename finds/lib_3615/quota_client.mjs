// The commands of quota_client.go.txt, with the TypeScript SDK.
import { createInterface } from "node:readline";
import { buildOrder, connectTrader, printJson, Side, sleep, TimeInForce } from "./connect.mjs";

const client = await connectTrader(1);
const restingIds = [];
let lastId = BigInt(Date.now()) * 1000000n + BigInt(process.pid % 100) * 10000000000000000n;

function buildPlacement(timeInForce) {
  const order = { ...buildOrder(10, Side.BUY, 1n, 100n, ++lastId), timeInForce };
  if (timeInForce !== TimeInForce.ONE_BATCH) {
    restingIds.push(order.clientOrderId);
  }
  return { kind: "placeOrder", order };
}

for await (const line of createInterface({ input: process.stdin })) {
  const [command, argument] = line.split(" ");
  const [counts, outcomes, startMs] = [{}, [], Date.now()];
  const isRunning = () => Date.now() - startMs < 1000 * argument;
  const submit = (...operations) => {
    const countStatus = (status) => {
      const key = `${operations[0].kind}: ${status}`;
      counts[key] = (counts[key] ?? 0) + 1;
    };
    outcomes.push((async () => client.submit(...operations).settled)().then(() => countStatus("applied"), (error) => countStatus(error.status ?? error.message)));
  };
  if (command === "place" || command === "renew") {
    Array.from({ length: argument }, () => submit(buildPlacement(TimeInForce.GOOD_TILL_CANCELLED)));
    if (command === "renew") {
      submit({ kind: "setDeadManSwitch", timeoutMs: 300000 });
    }
  } else if (command === "flood") {
    for (; isRunning(); await sleep(50)) {
      Array.from({ length: 2 }, () => submit(...Array.from({ length: 32 }, () => buildPlacement(TimeInForce.ONE_BATCH))));
    }
  } else {
    for (; isRunning(); await sleep(50)) {
      submit(buildPlacement(TimeInForce.ONE_BATCH));
    }
    for (const clientOrderId of restingIds.splice(0)) {
      submit({ kind: "cancelOrder", clientOrderId });
    }
  }
  await Promise.all(outcomes);
  printJson({ counts, duration_ms: Date.now() - startMs });
}
