// Usage: node place-order.mjs NETWORK_FILE KEY_FILE TRADER_ID
// `kiwara demo` prints all three in its order command.

import { readFile } from "node:fs/promises";
import { Client, Network, PrivateKey, Side } from "@kiwara/sdk";

const [networkPath, keyPath, traderId] = process.argv.slice(2);
const client = await Client.connect({
  network: Network.fromJson(await readFile(networkPath, "utf8")),
  trader: { id: Number(traderId), key: PrivateKey.fromPem(await readFile(keyPath, "utf8")) },
});
try {
  const account = (await client.getTrader()).accounts[0].first;
  const { batch, fill } = await client.placeOrder({
    account,
    instrument: "ACME-USD",
    side: Side.BUY,
    quantity: "10",
    price: "102.00",
  });
  const { price, quantity } = client.catalog.getInstrument("ACME-USD");
  const execution = fill ? `bought ${quantity.format(fill.quantity)} at ${price.format(fill.price)}` : "no fill yet";
  console.log(`Settled in batch ${batch}: ${execution}`);
} finally {
  client.close();
}
