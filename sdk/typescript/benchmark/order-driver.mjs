// The TypeScript side of internal/lab/ratebench.
// For each client order ID on stdin, it places an order and prints the ID once that has settled, with any error.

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
const replies = [];
function sendReply(line) {
  if (replies.push(`${line}\n`) === 1) {
    setImmediate(() => process.stdout.write(replies.splice(0).join("")));
  }
}
createInterface(process.stdin)
  .on("line", (line) => {
    client.placeOrder({ clientOrderId: BigInt(line), ...order }).then(
      () => sendReply(line),
      (error) => sendReply(`${line} ${error.message}`),
    );
  })
  .on("close", () => client.close());
