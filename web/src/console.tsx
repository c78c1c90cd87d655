import { Client, Network, PrivateKey } from "@kiwara/sdk";
import { render } from "preact";
import { App } from "./app.js";
import { fetchDemoState } from "./demo.js";

async function startConsole(): Promise<void> {
  const [networkResponse, demo] = await Promise.all([fetch("/network.json"), fetchDemoState()]);
  const network = Network.fromJson(await networkResponse.text());
  const trader = demo && { id: demo.trader.id, key: new PrivateKey(demo.trader.seed) };
  const gateway = demo ? { url: location.origin, index: demo.gateway } : location.origin;
  const client = await Client.connect({ network, trader, gateways: [gateway] });
  document.body.replaceChildren();
  render(<App client={client} network={network} demo={demo} />, document.body);
}

startConsole().catch((error) => {
  document.getElementById("startup")?.replaceChildren(`The console could not start: ${error.message}`);
});
