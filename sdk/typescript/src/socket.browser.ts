/** The browser's replacement of socket.js. */
export function openSocket(url: URL, pinnedKey?: string): WebSocket {
  if (pinnedKey !== undefined) {
    throw new Error("a browser cannot pin a gateway's key: set gateways to the URLs of browser listeners");
  }
  return new WebSocket(url);
}
