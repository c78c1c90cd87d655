import { Client, PrivateKey } from "@kiwara/sdk";
import { render } from "preact";
import { App } from "./app.js";
import { fetchDemoState } from "./demo.js";
import { RETRY_INTERVAL_MS } from "./polling.js";
import { fetchNetwork } from "./settlement.js";

/** Shows the console until its client stops. */
async function runConsole(): Promise<void> {
  const [network, demo] = await Promise.all([fetchNetwork(), fetchDemoState()]);
  const trader = demo && { id: demo.trader.id, key: new PrivateKey(demo.trader.seed) };
  const gateway = demo ? { url: location.origin, index: demo.gateway } : location.origin;
  const client = await Client.connect({ network, trader, gateways: [gateway] });
  render(<App client={client} network={network} demo={demo} />, document.body);
  await client.closed;
}

function startConsole(): void {
  runConsole().catch((error) => {
    render(<p role="alert">The console cannot connect, and keeps trying: {error.message}</p>, document.body);
    setTimeout(startConsole, RETRY_INTERVAL_MS);
  });
}

document.body.replaceChildren();
render(<p class="muted">Connecting to the gateway…</p>, document.body);
startConsole();
