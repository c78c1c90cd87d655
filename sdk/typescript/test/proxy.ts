import { once } from "node:events";
import type { AddressInfo } from "node:net";
import type { TestContext } from "node:test";
import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import WebSocket, { WebSocketServer } from "ws";
import {
  ClientFrameSchema,
  type ErrorCode,
  ErrorSchema,
  ServerFrameSchema,
  type ServerMessage,
} from "../src/generated/kiwara/v1/gateway_pb.js";
import { type SettledBatch, SettledBatchSchema } from "../src/generated/kiwara/v1/records_pb.js";

export interface ProxyFault {
  /** The first message of this kind triggers the fault. */
  trigger?: "submit" | "reveal" | "requestSubkeys" | "acknowledgments";
  /** Whether that message still reaches its recipient, after `delayMs`. */
  isDelivered?: boolean;
  delayMs?: number;
  /** Whether the proxy then stays connected and silent, instead of disconnecting. */
  isSilent?: boolean;
  /** Whether the proxy goes on forwarding the other messages, and ignores `isSilent`. */
  keepsForwarding?: boolean;
  onTrigger?(): void;
  /** Delays every other message to the gateway. */
  roundTripMs?: number;
  /** May modify each message of the gateway. */
  editReply?(message: ServerMessage): void;
  /** Returns the messages to append to a frame of the gateway for one of its messages. */
  listAddedReplies?(message: ServerMessage): ServerMessage["body"][];
}

/** Returns `frame` after `editMessage` has been called for each of its messages. */
export function editServerFrame(frame: Buffer, editMessage: (message: ServerMessage) => void): Buffer {
  const { messages } = fromBinary(ServerFrameSchema, frame);
  for (const message of messages) editMessage(message);
  return Buffer.from(toBinary(ServerFrameSchema, create(ServerFrameSchema, { messages })));
}

/** Returns a batch whose only record is a fill of `quantity` lots. */
export function createFillBatch(trader: number, batch: bigint, clientOrderId: bigint, quantity: bigint): SettledBatch {
  const record = { case: "fill", value: { clientOrderId, quantity } } as const;
  return create(SettledBatchSchema, { batch, traders: [{ trader, records: [{ record }] }] });
}

export function createErrorReply(code: ErrorCode): ServerMessage["body"] {
  return { case: "error", value: create(ErrorSchema, { code, message: "injected by the proxy" }) };
}

/** Starts a proxy to the gateway at `gatewayUrl` that fails as `fault` says, and returns its URL. */
export async function startFaultyProxy(context: TestContext, gatewayUrl: string, fault: ProxyFault): Promise<string> {
  const server = new WebSocketServer({ host: "127.0.0.1", port: 0 });
  context.after(() => server.close());
  server.on("connection", (client, request) => {
    const gateway = new WebSocket(new URL(request.url ?? "", gatewayUrl));
    context.after(() => gateway.terminate());
    // Terminating a socket during its handshake emits an error, which without a listener fails the whole test file.
    gateway.on("error", () => client.terminate());
    client.on("error", () => gateway.terminate());
    const relayFrame = (frame: Buffer, recipient: WebSocket, baseDelayMs?: number) => {
      const { messages } = fromBinary(recipient === gateway ? ClientFrameSchema : ServerFrameSchema, frame);
      const isTrigger = messages.some(({ body }) => body.case === fault.trigger);
      const delayMs = isTrigger ? fault.delayMs : baseDelayMs;
      if (delayMs) {
        setTimeout(() => recipient.send(frame), delayMs);
      } else if (!isTrigger || fault.isDelivered) {
        recipient.send(frame);
      }
      if (isTrigger && !fault.keepsForwarding) {
        gateway.removeAllListeners("message");
        client.removeAllListeners("message");
        fault.onTrigger?.();
        if (!fault.isSilent) {
          client.terminate();
        }
      }
    };
    gateway.on("message", (frame: Buffer) => {
      const messages: Pick<ServerMessage, "body">[] = [];
      const edited = editServerFrame(frame, (message) => {
        fault.editReply?.(message);
        messages.push(...(fault.listAddedReplies?.(message) ?? []).map((body) => ({ body })));
      });
      relayFrame(Buffer.concat([edited, toBinary(ServerFrameSchema, create(ServerFrameSchema, { messages }))]), client);
    });
    client.on("message", (frame: Buffer) => relayFrame(frame, gateway, fault.roundTripMs));
  });
  await once(server, "listening");
  return `ws://127.0.0.1:${(server.address() as AddressInfo).port}`;
}
