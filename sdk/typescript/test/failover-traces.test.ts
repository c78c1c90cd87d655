import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { register } from "node:module";
import { test } from "node:test";
import { setImmediate as drainMicrotasks } from "node:timers/promises";
import type { EnvelopeError } from "../src/index.js";
import { VirtualClock } from "./virtual-clock.js";

// The SDK is loaded as a bundler does for browsers, so that it uses the global WebSocket, which TraceNetwork replaces.
const RESOLVE_HOOK = `export const resolve = (specifier, context, next) =>
  next(specifier === "./socket.js" ? "./socket.browser.js" : specifier, context);`;
register(`data:text/javascript,${encodeURIComponent(RESOLVE_HOOK)}`);
const clock = new VirtualClock();
const { Client } = await import("../src/index.js");
const { SAMPLE_ORDER } = await import("./fixtures.js");
const { fixtureTrader } = await import("./scripted-gateway.js");
const { TraceNetwork } = await import("./trace-network.js");

/** An input at `firstMs`, or an output from `firstMs` to `lastMs`. */
interface TraceLine {
  firstMs: number;
  lastMs?: number;
  text: string;
}

interface Trace {
  name: string;
  options: string[];
  inputs: TraceLine[];
  outputs: TraceLine[];
}

function readTraces(): Trace[] {
  const url = new URL("../../../internal/trader/clientcore/testdata/failover_traces.txt", import.meta.url);
  const traces: Trace[] = [];
  for (const line of readFileSync(url, "utf8").split("\n")) {
    const [keyword = "", ...words] = line.trim().split(" ");
    const text = words.join(" ");
    const trace = traces.at(-1) as Trace;
    if (keyword === "trace") {
      traces.push({ name: text, options: [], inputs: [], outputs: [] });
    } else if (keyword === "option") {
      trace.options.push(text);
    } else if (keyword !== "" && keyword !== "#") {
      const [firstMs = NaN, lastMs] = keyword.split("..").map(Number);
      (lastMs === undefined ? trace.inputs : trace.outputs).push({ firstMs, lastMs, text });
    }
  }
  return traces;
}

/** Returns the outputs from the time of the first input on. */
async function runTrace({ options, inputs }: Trace): Promise<TraceLine[]> {
  clock.reset();
  const outputs: TraceLine[] = [];
  const recordOutput = (text: string) => outputs.push({ firstMs: Math.floor(clock.nowMs), text });
  const model = new TraceNetwork(options.includes("separate-sites"), recordOutput);
  const connecting = Client.connect({
    network: model.network,
    gateways: [0, 1, 2].map((index) => ({ url: `ws://gateway-${index}.invalid`, index })),
    trader: fixtureTrader,
    disableStandby: options.includes("no-standby"),
  });
  for (const { firstMs, text } of inputs) {
    if (firstMs > clock.nowMs) {
      await clock.advanceTo(firstMs);
    }
    const [kind, number, state = ""] = text.split(" ");
    if (kind === "order") {
      model.lastOrder = Number(number);
      void (await connecting)
        .execute({ kind: "placeOrder", order: { ...SAMPLE_ORDER, clientOrderId: BigInt(model.lastOrder) } })
        .then(
          () => recordOutput(`order ${number} is applied`),
          (error: EnvelopeError) => recordOutput(`order ${number} is ${error.status}`),
        );
      await drainMicrotasks();
    } else if (kind === "gateway") {
      model.setGatewayState(Number(number), state);
    } else {
      assert.equal(kind, "end");
    }
  }
  return outputs.filter(({ firstMs }) => firstMs >= (inputs[0]?.firstMs ?? 0));
}

function formatOutputs(outputs: TraceLine[]): string {
  return outputs.map(({ firstMs, text }) => `${firstMs} ${text}\n`).join("");
}

const traces = readTraces();
assert.notEqual(traces.length, 0);
for (const trace of traces) {
  test(`trace: ${trace.name}`, async () => {
    const actual = await runTrace(trace);
    const unexpected = [...actual];
    for (const { firstMs, lastMs = firstMs, text } of trace.outputs) {
      const index = unexpected.findIndex(
        (output) => output.text === text && firstMs <= output.firstMs && output.firstMs <= lastMs,
      );
      assert(
        index >= 0,
        `output "${text}" is missing from ${firstMs} to ${lastMs} ms; the outputs are:\n${formatOutputs(actual)}`,
      );
      unexpected.splice(index, 1);
    }
    assert(unexpected.length === 0, `unexpected outputs:\n${formatOutputs(unexpected)}`);
  });
}
