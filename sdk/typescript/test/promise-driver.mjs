// The TypeScript client of internal/lab/promisecheck. It answers that check's requests in the form of the REST bridge.

import { createHash } from "node:crypto";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { text } from "node:stream/consumers";
import {
  Client,
  EnvelopeError,
  GatewayError,
  Network,
  OperationError,
  PrivateKey,
  ResultCode,
  Side,
} from "@kiwara/sdk";

const KEYED_ID_FLAG = 1n << 63n;
const [networkPath, traderId, testSeed, address] = process.argv.slice(2);
const client = await Client.connect({
  network: Network.fromJson(await readFile(networkPath, "utf8")),
  trader: { id: Number(traderId), key: new PrivateKey(testSeed) },
  connectTimeoutMs: 120_000,
});

function buildOperation({ method, url, headers }, { symbol, side, account, quantity, price, id }) {
  if (method === "PUT") {
    return { kind: "amendOrder", clientOrderId: BigInt(url.split("/").at(-1)), quantity, price };
  }
  const key = headers["idempotency-key"];
  const clientOrderId = key ? createHash("sha256").update(key).digest().readBigUInt64BE() | KEYED_ID_FLAG : BigInt(id);
  const request = { clientOrderId, account, instrument: symbol, side: Side[side.toUpperCase()], quantity, price };
  return { kind: key ? "placeUniqueOrder" : "placeOrder", order: client.buildOrder(request) };
}

async function executeRequest(request, body) {
  if (request.method === "GET") {
    const { state, batch } = await client.resolve(request.url.split("/").at(-1));
    return { state, batch: Number(batch) };
  }
  if (request.url === "/v1/cancel-all") {
    return { batch: Number((await client.execute({ kind: "cancelAll" })).batch) };
  }
  const { codes, orders, firstBatches } = await client.execute(buildOperation(request, JSON.parse(body)));
  if (codes[0] === ResultCode.ALREADY_APPLIED) {
    const [[clientOrderId, batch]] = firstBatches;
    return { order: `${clientOrderId}`, batch: Number(batch) };
  }
  const [{ clientOrderId, batch, fill, openQuantity }] = orders;
  return { order: `${clientOrderId}`, batch: Number(batch), filled: `${fill?.quantity ?? 0}`, open: `${openQuantity}` };
}

function getStatus(error) {
  if (error instanceof OperationError) {
    return 422;
  }
  if (error instanceof EnvelopeError) {
    return error.status === "unknown" ? 504 : 503;
  }
  return error instanceof GatewayError && error.isTransient ? 503 : 500;
}

const [host, port] = address.split(":");
createServer(async (request, response) => {
  try {
    response.end(JSON.stringify(await executeRequest(request, await text(request))));
  } catch (error) {
    response.statusCode = getStatus(error);
    response.end(JSON.stringify({ message: error.message, handle: error.handle }));
  }
}).listen(Number(port), host);
await client.closed;
