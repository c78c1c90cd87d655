import { GatewayError } from "./errors.js";
import { ErrorCode } from "./generated/kiwara/v1/gateway_pb.js";
import { type Limit, LimitKind } from "./generated/kiwara/v1/records_pb.js";
import { QuotaEstimate } from "./quota-estimate.js";
import { runQuery } from "./requests.js";
import type { Session } from "./session.js";

/** Gateways report a trader's quota from this rules version on. */
const LIMITS_RULES_VERSION = 3;

export function createQuotaError(): GatewayError {
  return new GatewayError({
    code: ErrorCode.OVERLOADED,
    message: "the trader's earlier operations use its quota_slots",
  });
}

/**
 * Counts the slots of a trader's envelopes that a future cut can admit. While they are within its quota for one batch,
 * no cut can find more, so a large submission is spread over batches without a verdict of over_quota.
 */
export class QuotaWindow {
  usedSlots = 0;
  readonly estimate = new QuotaEstimate();
  /** The trader's own quota, and 0 for the network's default. */
  #ownSlots = 0;
  /** The latest reading of the quota, and 0 before the first. */
  #lastReadSlots = 0;
  /** The first cut at which the quota is read again. */
  #nextReadBatch = 0n;
  /** Set from a verdict of over_quota until the next reading. The quota is unknown meanwhile. */
  #wasExceeded = false;
  #isReading = false;

  constructor(
    private readonly session: Session,
    private readonly trader: number,
    private readonly onRead: () => void,
  ) {}

  /** The slots that the trader's envelopes may use now. */
  get slots(): number {
    return this.estimate.limitQuota(this.#reportedSlots, this.session.view.cutBatch);
  }

  /** Whether the estimate is below the reported quota. */
  get isLimited(): boolean {
    return this.slots < this.#reportedSlots;
  }

  get #reportedSlots(): number {
    return this.#ownSlots || this.session.view.defaultQuotaSlots;
  }

  /** Is true for an empty window, so that a submission beyond the quota gets its verdict. */
  hasRoom(slots: number): boolean {
    const hasLimits = (this.session.view.parameters.rules_version ?? 1) >= LIMITS_RULES_VERSION;
    const isWithinQuota = !this.#wasExceeded && this.usedSlots + slots <= this.slots;
    return this.usedSlots === 0 || isWithinQuota || !hasLimits;
  }

  /** Returns an error if an envelope of `slots` must wait for acknowledgments. */
  checkSlots(slots: number): GatewayError | undefined {
    if (this.hasRoom(slots)) {
      return undefined;
    }
    if (this.session.view.cutBatch >= this.#nextReadBatch) {
      void this.#readQuota();
    }
    return createQuotaError();
  }

  /** Takes the trader's own quota from Authenticated. */
  applyAnnouncement(ownSlots: number): void {
    if ((this.#ownSlots === 0 && this.#lastReadSlots === 0) || ownSlots < this.#reportedSlots) {
      this.#ownSlots = ownSlots;
    }
  }

  /** Adopts a quota that `batch` has lowered, before verdicts use it. Ignores the old records of a replay. */
  observeLimit({ kind, value }: Limit, batch: bigint): void {
    const { view } = this.session;
    const slots = value || view.defaultQuotaSlots;
    const isRecent = batch + BigInt(view.parameters.max_unsettled_batches) >= view.cutBatch;
    if (kind === LimitKind.QUOTA_SLOTS && isRecent && slots < this.#reportedSlots) {
      this.#ownSlots = value;
      this.#lastReadSlots = slots;
    }
  }

  observeOverQuota(): void {
    this.#wasExceeded = true;
    this.#lastReadSlots = 0;
    void this.#readQuota();
  }

  /** Adopts a higher quota only at its second reading, since verdicts use that of max_unsettled_batches ago. */
  async #readQuota(): Promise<void> {
    if (this.#isReading) {
      return;
    }
    const { view } = this.session;
    this.#isReading = true;
    const query = runQuery(this.session, { case: "getTrader", value: { trader: this.trader, limit: 1 } }, "trader");
    const reply = await query.catch(() => undefined);
    this.#isReading = false;
    this.#nextReadBatch = view.cutBatch + BigInt(reply ? view.parameters.max_unsettled_batches : 1);
    if (reply) {
      const ownSlots = reply.limits.find(({ kind }) => kind === LimitKind.QUOTA_SLOTS)?.value ?? 0;
      const slots = ownSlots || view.defaultQuotaSlots;
      if (slots < this.#reportedSlots) {
        this.estimate.clear(); // That explains the verdicts.
      }
      if (slots <= Math.max(this.#reportedSlots, this.#lastReadSlots)) {
        this.#ownSlots = ownSlots;
      }
      this.#lastReadSlots = slots;
      this.#wasExceeded = false;
      this.onRead();
    }
  }
}
