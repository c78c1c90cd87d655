import type { ChainView } from "./chain-view.js";
import type { Endpoint } from "./endpoints.js";

/**
 * The time without a failure after which the configured order applies again. If the order only rotated, a rolling
 * restart would move every client to one gateway.
 */
const FAILURE_MEMORY_MS = 15_000;
export const MAX_DIAL_COUNT = 4;
const RANKED_SITE_COUNT = 2;

/**
 * Chooses among a client's gateways: in their order, with those that failed recently last. If the caller gave no
 * order, the sites whose hello arrives first lead it.
 */
export class GatewayOrder {
  /** The sites of the first two links, in the order of their hello. */
  readonly #nearSites: string[] = [];
  #failed: Endpoint[] = [];
  #failedAtMs = 0;
  /** The URL of each endpoint's last dial, and whether a hello followed. */
  readonly #lastDials = new Map<Endpoint, { href: string; isGreeted: boolean }>();

  constructor(
    readonly endpoints: Endpoint[],
    private readonly isDefault: boolean,
    private readonly view: Pick<ChainView, "certifiedBatch" | "servingGateways">,
  ) {}

  /**
   * Returns the endpoints that may have a link, and the gateways whose denial of an outcome counts: those that are
   * neither pending nor revoked. If there is none, the others stay usable, because a revocation can be announced before
   * a successor serves, but they are no witnesses.
   */
  deriveRoles(): { usable: Endpoint[]; witnesses: number[] } {
    const { servingGateways } = this.view;
    const serving = this.endpoints.filter(({ index }) => index === undefined || servingGateways.includes(index));
    const witnesses = [...new Set(serving.flatMap(({ index }) => index ?? []))];
    return { usable: serving.length > 0 ? serving : this.endpoints, witnesses };
  }

  get usableEndpoints(): Endpoint[] {
    return this.deriveRoles().usable;
  }

  /**
   * Returns the URL for the next dial: the one in force at first, and the next after a dial without a hello. The
   * client's batch may be old, and an operator may move a gateway early.
   */
  selectUrl(endpoint: Endpoint): URL {
    const urls = endpoint.listUrls(this.view.certifiedBatch);
    const lastDial = this.#lastDials.get(endpoint);
    const lastIndex = urls.findIndex(({ href }) => href === lastDial?.href);
    const url = urls[lastIndex < 0 ? 0 : (lastIndex + Number(!lastDial?.isGreeted)) % urls.length] as URL;
    this.#lastDials.set(endpoint, { href: url.href, isGreeted: false });
    return url;
  }

  /** Allows for several endpoints of one gateway. */
  get hasSecondGateway(): boolean {
    return this.deriveRoles().witnesses.length > 1;
  }

  /** Returns the gateways to dial first: one of each site, or the caller's first choice. */
  listRaced(): Endpoint[] {
    const usable = this.usableEndpoints;
    const isFirstOfSite = (endpoint: Endpoint) => usable.find(({ site }) => site === endpoint.site) === endpoint;
    return usable.filter(isFirstOfSite).slice(0, this.isDefault ? MAX_DIAL_COUNT : 1);
  }

  recordHello(greeted: Endpoint): void {
    const lastDial = this.#lastDials.get(greeted);
    if (lastDial) {
      lastDial.isGreeted = true;
    }
    const { site } = greeted;
    const nearSites = this.#nearSites;
    if (this.isDefault && nearSites.length < RANKED_SITE_COUNT && !nearSites.includes(site)) {
      nearSites.push(site);
      const getRank = (endpoint: Endpoint) => [...nearSites, endpoint.site].indexOf(endpoint.site);
      this.endpoints.sort((first, second) => getRank(first) - getRank(second));
    }
  }

  isPreferred(endpoint: Endpoint, other: Endpoint): boolean {
    return this.endpoints.indexOf(endpoint) < this.endpoints.indexOf(other);
  }

  recordFailure(endpoint: Endpoint): void {
    this.#failed = [...this.#recentlyFailed.filter((other) => other !== endpoint), endpoint];
    this.#failedAtMs = performance.now();
  }

  /** Returns the best gateway outside `linked`. It prefers another site, which fails separately. */
  selectEndpoint(linked: Endpoint[]): Endpoint | undefined {
    const failed = this.#recentlyFailed;
    const getRank = (endpoint: Endpoint) =>
      failed.includes(endpoint)
        ? 2 + failed.indexOf(endpoint)
        : Number(linked.some(({ site }) => site === endpoint.site));
    const candidates = this.usableEndpoints.filter((endpoint) => !linked.includes(endpoint));
    return candidates.sort((first, second) => getRank(first) - getRank(second))[0];
  }

  /** Returns the best gateway of the first choice's site, unless one of `linked` is there. */
  selectHomeEndpoint(linked: Endpoint[]): Endpoint | undefined {
    const isHome = ({ site }: Endpoint) => site === this.usableEndpoints[0]?.site;
    return linked.some(isHome) ? undefined : this.selectEndpoint(this.endpoints.filter((other) => !isHome(other)));
  }

  get #recentlyFailed(): Endpoint[] {
    return performance.now() - this.#failedAtMs > FAILURE_MEMORY_MS ? [] : this.#failed;
  }
}
