import { create, fromBinary, type MessageInitShape, toBinary } from "@bufbuild/protobuf";
import { checkRange } from "./bytes.js";
import type { Endpoint } from "./endpoints.js";
import {
  ClientFrameSchema,
  type ClientMessageSchema,
  ServerFrameSchema,
  type ServerMessage,
} from "./generated/kiwara/v1/gateway_pb.js";
import { openSocket } from "./socket.js";

const MAX_FRAME_BYTES = 1 << 20;

// Silence is counted in ticks, so that a suspended page or process is not taken for a stalled gateway.
const TICK_MS = 500;
const PROBE_TICKS = 2;
const TIMEOUT_TICKS = 4;
const HANDSHAKE_TIMEOUT_TICKS = 10;

export type Request = MessageInitShape<typeof ClientMessageSchema>;

export interface LinkHandler {
  /** Called for one message at a time, in order. An exception fails the link. */
  handleMessage(message: ServerMessage): Promise<void>;
  /** Called at most once, and not after `Link.close`. */
  handleFailure(error: Error): void;
}

export function encodeFrame(message: Request): Uint8Array<ArrayBuffer> {
  const frame = toBinary(ClientFrameSchema, create(ClientFrameSchema, { messages: [message] }));
  checkRange("the size of the request in bytes", frame.length, 0, MAX_FRAME_BYTES);
  return frame;
}

/** One WebSocket to one gateway. It fails when the gateway stops answering probes. */
export class Link {
  /** Set by the owner once the session is established, which starts the probes. */
  isReady = false;
  readonly #socket: WebSocket;
  readonly #handler: LinkHandler;
  readonly #ticker: ReturnType<typeof setInterval>;
  #isClosed = false;
  #silentTicks = 0;

  constructor({ url, pinnedKey }: Endpoint, handler: LinkHandler) {
    this.#handler = handler;
    this.#socket = openSocket(url, pinnedKey);
    this.#socket.binaryType = "arraybuffer";
    let queue = Promise.resolve();
    const enqueueEvent = (handleEvent: () => Promise<void>) => {
      queue = queue.then(handleEvent).catch((error) => this.#fail(error));
    };
    this.#socket.onmessage = (event) => enqueueEvent(() => this.#handleFrame(new Uint8Array(event.data)));
    this.#socket.onerror = (event) =>
      enqueueEvent(() => Promise.reject((event as ErrorEvent).error ?? new Error("the connection failed")));
    this.#socket.onclose = () => enqueueEvent(() => Promise.reject(new Error("the connection closed")));
    this.#ticker = setInterval(() => this.#countTick(), TICK_MS);
  }

  sendFrame(frame: Uint8Array<ArrayBuffer>): void {
    this.#socket.send(frame);
  }

  close(): void {
    this.#isClosed = true;
    clearInterval(this.#ticker);
    this.#socket.close();
  }

  async #handleFrame(frame: Uint8Array): Promise<void> {
    this.#silentTicks = 0;
    for (const message of fromBinary(ServerFrameSchema, frame).messages) {
      if (!this.#isClosed) {
        await this.#handler.handleMessage(message);
      }
    }
  }

  #countTick(): void {
    this.#silentTicks++;
    if (this.#silentTicks >= (this.isReady ? TIMEOUT_TICKS : HANDSHAKE_TIMEOUT_TICKS)) {
      this.#fail(new Error(`gateway sent nothing for ${(this.#silentTicks - 1) * TICK_MS} ms`));
    } else if (this.isReady && this.#silentTicks === PROBE_TICKS) {
      this.sendFrame(encodeFrame({ body: { case: "getProgress", value: {} } }));
    }
  }

  #fail(error: Error): void {
    if (!this.#isClosed) {
      this.close();
      this.#handler.handleFailure(new Error(`${this.#socket.url}: ${error.message}`, { cause: error }));
    }
  }
}
