/** WebSockets on Node.js. Bundlers replace this module with socket.browser.js. */

import { connect } from "node:tls";
import NodeWebSocket from "ws";
import { KEY_BYTES } from "./bytes.js";

const MAX_SERVER_FRAME_BYTES = 64 << 20;

/** Opens `url`. With `pinnedKey`, the server is identified by that Ed25519 key instead of a certificate authority. */
export function openSocket(url: URL, pinnedKey?: string): WebSocket {
  const options: NodeWebSocket.ClientOptions = { maxPayload: MAX_SERVER_FRAME_BYTES, perMessageDeflate: false };
  if (pinnedKey !== undefined) {
    options.createConnection = () => connectPinned(url, pinnedKey);
  }
  return new NodeWebSocket(url, options) as unknown as WebSocket;
}

function connectPinned(url: URL, pinnedKey: string) {
  const host = url.hostname.replace(/^\[|\]$/g, "");
  const socket = connect({ host, port: Number(url.port || 443), minVersion: "TLSv1.3", rejectUnauthorized: false });
  return socket.once("secureConnect", () => {
    const key = socket.getPeerX509Certificate()?.publicKey;
    const actual = key?.export({ format: "der", type: "spki" }).subarray(-KEY_BYTES).toString("hex");
    if (key?.asymmetricKeyType !== "ed25519" || actual !== pinnedKey) {
      socket.destroy(new Error(`server key is ${actual}, expected ${pinnedKey}`));
    }
  });
}
