import { once } from "node:events";
import type { AddressInfo } from "node:net";
import type { TestContext } from "node:test";
import { fromBinary } from "@bufbuild/protobuf";
import WebSocket, { WebSocketServer } from "ws";
import { ClientFrameSchema } from "../src/generated/kiwara/v1/gateway_pb.js";

export interface ProxyFault {
  /** The first client message of this kind triggers the fault. */
  trigger: "submit" | "reveal";
  /** Whether that message still reaches the gateway. */
  isDelivered: boolean;
  /** Whether the proxy then stays connected and silent, instead of disconnecting. */
  isSilent: boolean;
  /** Whether the proxy goes on forwarding the other messages, and ignores `isSilent`. */
  keepsForwarding?: boolean;
}

/** Starts a proxy to the gateway at `gatewayUrl` that fails as `fault` says, and returns its URL. */
export async function startFaultyProxy(context: TestContext, gatewayUrl: string, fault: ProxyFault): Promise<string> {
  const server = new WebSocketServer({ host: "127.0.0.1", port: 0 });
  context.after(() => server.close());
  server.on("connection", (client, request) => {
    const gateway = new WebSocket(new URL(request.url ?? "", gatewayUrl));
    context.after(() => gateway.terminate());
    gateway.on("message", (frame) => client.send(frame));
    client.on("message", (frame: Buffer) => {
      const isTrigger = fromBinary(ClientFrameSchema, frame).messages.some(({ body }) => body.case === fault.trigger);
      if (!isTrigger || fault.isDelivered) {
        gateway.send(frame);
      }
      if (isTrigger && !fault.keepsForwarding) {
        gateway.removeAllListeners("message");
        client.removeAllListeners("message");
        if (!fault.isSilent) {
          client.terminate();
        }
      }
    });
  });
  await once(server, "listening");
  return `ws://127.0.0.1:${(server.address() as AddressInfo).port}`;
}
