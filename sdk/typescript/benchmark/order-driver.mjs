// The TypeScript side of BenchmarkOrderLatency in client/latency_test.go.
// For each client order ID on stdin, it places an order and prints the ID once that has settled.

import { readFile } from "node:fs/promises";
import { createInterface } from "node:readline";
import { Client, Network, PrivateKey, Side, TimeInForce } from "@kiwara/sdk";

const [networkPath, testSeed] = process.argv.slice(2);
const network = Network.fromJson(await readFile(networkPath, "utf8"));
const client = await Client.connect({ network, trader: { id: 1, key: new PrivateKey(testSeed) } });
const order = {
  account: 2,
  instrument: 0,
  side: Side.BUY,
  quantity: "1",
  price: "0.01",
  timeInForce: TimeInForce.ONE_BATCH,
};
for await (const line of createInterface(process.stdin)) {
  client.placeOrder({ ...order, clientOrderId: BigInt(line) }).then(() => console.log(line));
}
client.close();
