import assert from "node:assert/strict";
import { test } from "node:test";
import { Client } from "../src/index.js";
import { createFixtureNetwork, fixtureTrader, startScriptedGateway } from "./scripted-gateway.js";

test("a client asks for immediate acknowledgments only if the option is set", async (context) => {
  const requested: boolean[] = [];
  const gateway = await startScriptedGateway(context, {
    onMessage({ body }) {
      if (body.case === "authenticate") {
        requested.push(body.value.immediateAcknowledgments);
      }
    },
  });
  const options = { network: createFixtureNetwork(), trader: fixtureTrader, gateways: [gateway] };
  (await Client.connect(options)).close();
  (await Client.connect({ ...options, immediateAcknowledgments: true })).close();
  assert.deepEqual(requested, [false, true]);
});
