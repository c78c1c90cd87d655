import { type BackoffPolicy, drawRetryDelayMs } from "./backoff.js";
import type { CutHeader } from "./acknowledgment.js";
import { MAX_HEADER_AGE_MS } from "./chain-view.js";
import type { Signer } from "./key.js";
import { createUnavailableError, type GatewayError } from "./errors.js";
import { decodeSubkeyResponses, SubkeyCollector, type Subkeys } from "./escrow.js";
import type { Network } from "./network.js";
import type { Session } from "./session.js";

const RETRY_BACKOFF: BackoffPolicy = { initialMs: 500, maxMs: 2000 };
/** More attempts then fit in the time for which an operation waits. */
const SENDS_PER_DOUBLING = 2;
/** Half of the time for which the matchers still admit the previous epoch. */
const PREVIOUS_EPOCH_BATCHES = 150;

/** Obtains a trader's escrow subkeys for the epoch of the session's latest certified header. */
export class SubkeyFetcher {
  #subkeys?: Subkeys;
  #collector?: SubkeyCollector;
  #retryAtMs = 0;
  #sendCount = 0;
  #lastFailure?: Error;

  constructor(
    private readonly session: Session,
    private readonly network: Network,
    private readonly trader: Signer,
  ) {}

  /** The subkeys to seal with while there is no `obstacle`, and undefined if traders reveal. */
  get subkeys(): Subkeys | undefined {
    return this.session.view.header?.epoch ? this.#subkeys : undefined;
  }

  #isRecent(header: CutHeader): boolean {
    return this.session.view.computeHeaderAgeMs(header) < MAX_HEADER_AGE_MS;
  }

  /** The reason why the trader cannot seal now. */
  get obstacle(): GatewayError | undefined {
    const { header, previousHeader, cutBatch } = this.session.view;
    if (!header?.epoch) {
      return undefined;
    }
    if (!this.#isRecent(header)) {
      return createUnavailableError(
        `the latest certified cut, batch ${header.batch}, is ${this.session.view.computeHeaderAgeMs(header)} ms old by this machine's clock or the gateway's last cut, expected less than ${MAX_HEADER_AGE_MS}: the clock is wrong or the network is stalled`,
      );
    }
    const isPreviousUsable =
      previousHeader && this.#isRecent(previousHeader) && cutBatch < previousHeader.batch + PREVIOUS_EPOCH_BATCHES;
    if (this.#subkeys && [header.epoch, isPreviousUsable && previousHeader.epoch].includes(this.#subkeys.epoch)) {
      return undefined;
    }
    return createUnavailableError(
      `too few matchers sent escrow subkeys: ${this.#lastFailure?.message ?? "no response"}`,
    );
  }

  /** Sends the request for the current epoch, if one is due. */
  sendRequest(): void {
    const epoch = this.session.view.header?.epoch;
    if (!epoch || epoch === this.#subkeys?.epoch) {
      return;
    }
    if (this.#collector?.epoch !== epoch) {
      this.#collector = new SubkeyCollector(this.network, this.trader, epoch);
      this.#sendCount = 0;
      this.expireRequest();
    }
    if (Date.now() >= this.#retryAtMs) {
      this.#retryAtMs = Date.now() + drawRetryDelayMs(RETRY_BACKOFF, Math.floor(this.#sendCount / SENDS_PER_DOUBLING));
      this.#sendCount++;
      this.session.sendMessage({ body: { case: "requestSubkeys", value: { requests: this.#collector.request } } });
    }
  }

  expireRequest(): void {
    this.#retryAtMs = 0;
  }

  /** Stops the use of `epoch` as the previous one, after the matchers have rejected it. */
  retireEpoch(epoch: number): void {
    if (this.#subkeys?.epoch === epoch && this.session.view.header?.epoch !== epoch) {
      this.#subkeys = undefined;
    }
  }

  /** Ignores an invalid response, since a faulty matcher can send one through a correct gateway. */
  async addResponses(encoded: Uint8Array): Promise<void> {
    for (const response of decodeSubkeyResponses(encoded)) {
      const collector = this.#collector;
      try {
        const subkeys = await collector?.addResponse(this.session.view.header?.batch ?? 0, response);
        if (subkeys && collector === this.#collector) {
          this.#subkeys = subkeys;
          this.#collector = this.#lastFailure = undefined;
        }
      } catch (error) {
        this.#lastFailure = error as Error;
      }
    }
  }
}
