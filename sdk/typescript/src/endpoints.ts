import { checkProperties } from "./arguments.js";
import { checkRange } from "./bytes.js";
import type { Network } from "./network.js";

const API_PATH = "/v1/connect";

/**
 * A number is an index in the network file, reached with its pinned key (Node.js only). An object is the URL of a
 * browser listener with its gateway's index. A URL alone serves only a client without a trader.
 */
export type GatewayOption = number | { url: string; index: number } | string;

export interface Endpoint {
  /** Returns the URL that applies in `batch`, followed by those of later amendments. */
  listUrls(batch: bigint): URL[];
  /** The only gateway for which a credential may be sent here. Always set for a client with a trader. */
  index?: number;
  pinnedKey?: string;
  /** Gateways of one site can fail together, and are equally far away. */
  site: string;
}

/** Resolves `gateways`, whose default is every index, from a random one. */
export function listEndpoints(network: Network, gateways: GatewayOption[] | undefined, hasTrader: boolean): Endpoint[] {
  const members = network.gateways;
  const offset = Math.floor(Math.random() * members.length);
  const selected = gateways?.length ? gateways : members.map((_, index) => (index + offset) % members.length);
  return selected.map((gateway) => resolveEndpoint(network, gateway, hasTrader));
}

function resolveEndpoint(network: Network, gateway: GatewayOption, hasTrader: boolean): Endpoint {
  if (typeof gateway === "number") {
    return {
      listUrls: (batch) =>
        network.listGatewayAddresses(gateway, batch).map((address) => buildApiUrl(`wss://${address}`)),
      index: gateway,
      pinnedKey: network.getGateway(gateway).key,
      site: getSite(network, gateway),
    };
  }
  if (typeof gateway === "string") {
    if (hasTrader) {
      throw new RangeError(
        `an entry of gateways is ${JSON.stringify(gateway)}, expected { url, index } with the gateway's index in the network file, which a trader's credential is bound to`,
      );
    }
    const url = buildApiUrl(gateway);
    return { listUrls: () => [url], site: url.hostname };
  }
  checkProperties("an entry of gateways", gateway, { url: true, index: true });
  const index = Number(checkRange("index", gateway.index, 0, network.gateways.length - 1));
  const url = buildApiUrl(gateway.url);
  return { listUrls: () => [url], index, site: getSite(network, index) };
}

/** Returns the site that the network file gives a gateway, or else its host. */
function getSite(network: Network, index: number): string {
  const { address, client_address } = network.getGateway(index);
  return network.file.sites?.[`gateway:${index}`] ?? (address ?? client_address ?? "").replace(/:\d+$/, "");
}

function buildApiUrl(origin: string): URL {
  return new URL(API_PATH, origin.replace(/^http/, "ws"));
}
