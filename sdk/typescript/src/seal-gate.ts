import type { Bundle } from "./bundler.js";
import { type CreditAccount, computeUnits } from "./credit.js";
import { CutMonitor } from "./cut-monitor.js";
import { createUnavailableError } from "./errors.js";
import type { Network } from "./network.js";
import { isCancel } from "./operations.js";
import type { Session } from "./session.js";
import type { SubkeyFetcher } from "./subkey-fetcher.js";

/** Bounds the wait for a gateway, so that an order is not placed long after an outage began. */
const DELIVERY_TIMEOUT_MS = 5000;
const RELEASES_PER_BATCH = 8;
/** After a cancel has waited this long, the orders without credit that precede it are refused. */
const CANCEL_WAIT_BATCHES = 4;

export function isUndeliverable(bundle: Bundle): boolean {
  return Date.now() - bundle.submittedAtMs >= DELIVERY_TIMEOUT_MS;
}

export function createDeliveryError(): Error {
  return createUnavailableError(`no gateway was reached for ${DELIVERY_TIMEOUT_MS} ms`);
}

/** Holds bundles, in order, until they can be sealed with a chance of taking effect, which includes credit. */
export class SealGate {
  readonly held = new Set<Bundle>();
  readonly #cutMonitor: CutMonitor;
  #isRefreshingCut = false;
  #releaseTimer?: ReturnType<typeof setTimeout>;

  constructor(
    private readonly session: Session,
    network: Network,
    private readonly subkeyFetcher: SubkeyFetcher,
    private readonly account: CreditAccount,
    private readonly sealBundle: (bundle: Bundle) => void,
  ) {
    this.#cutMonitor = new CutMonitor(session, network);
  }

  addBundles(bundles: Bundle[]): void {
    for (const bundle of bundles) {
      this.held.add(bundle);
    }
    if (this.held.size > 0 && this.#cutMonitor.isStale && !this.#isRefreshingCut) {
      void this.#refreshCut();
    }
    this.releaseBundles();
  }

  releaseBundles(): void {
    let heldUnits = 0;
    const bundles = [...this.held];
    const overdueAtMs = Date.now() - CANCEL_WAIT_BATCHES * this.account.intervalMs;
    const overdueCancelIndex = bundles.findLastIndex(
      ({ operations, submittedAtMs }) => submittedAtMs <= overdueAtMs && operations.every(isCancel),
    );
    for (const [index, bundle] of bundles.entries()) {
      const decision =
        bundle.operations.every(isCancel) ||
        this.account.checkCredit(heldUnits) ||
        (index < overdueCancelIndex && this.account.createError());
      const roundTripError = this.session.checkRoundTrip();
      const obstacle = this.#isRefreshingCut ? createDeliveryError() : (roundTripError ?? this.subkeyFetcher.obstacle);
      const unitCount = computeUnits(bundle.operations.length);
      if (decision instanceof Error) {
        bundle.fail({ status: "refused", cause: decision });
      } else if (isUndeliverable(bundle) || (roundTripError && this.session.primary?.isTooSlow)) {
        bundle.fail({ status: "refused", cause: roundTripError ?? obstacle ?? createDeliveryError() });
      } else if (obstacle || !decision || heldUnits > 0) {
        heldUnits += unitCount;
        continue;
      } else {
        this.sealBundle(bundle);
      }
      this.account.unsealedUnits -= unitCount;
      this.held.delete(bundle);
    }
    clearTimeout(this.#releaseTimer);
    if (heldUnits > 0) {
      this.#releaseTimer = setTimeout(() => this.releaseBundles(), this.account.intervalMs / RELEASES_PER_BATCH);
    }
  }

  abort(cause: Error): void {
    this.#cutMonitor.stop();
    clearTimeout(this.#releaseTimer);
    this.#refuseBundles(cause);
  }

  async #refreshCut(): Promise<void> {
    this.#isRefreshingCut = true;
    await this.#cutMonitor.refreshCut().catch((error) => this.#refuseBundles(error));
    this.#isRefreshingCut = false;
    this.releaseBundles();
  }

  #refuseBundles(cause: Error): void {
    for (const bundle of this.held) {
      bundle.fail({ status: "refused", cause });
      this.account.unsealedUnits -= computeUnits(bundle.operations.length);
    }
    this.held.clear();
  }
}
