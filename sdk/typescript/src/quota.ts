import { GatewayError } from "./errors.js";
import { ErrorCode } from "./generated/kiwara/v1/gateway_pb.js";
import { LimitKind } from "./generated/kiwara/v1/records_pb.js";
import { MAX_BODY_OPERATIONS } from "./operations.js";
import { runQuery } from "./requests.js";
import type { Session } from "./session.js";

/** Gateways report a trader's limits from this rules version on. */
const LIMITS_RULES_VERSION = 3;

/**
 * Keeps a trader's unacknowledged slots within its quota for one batch. No cut can then find more, whenever it is made,
 * so a large submission is spread over batches without a verdict of over_quota.
 */
export class QuotaWindow {
  usedSlots = 0;
  /** One full envelope, until the trader needs more. */
  slots = MAX_BODY_OPERATIONS;
  #lastReadSlots = Infinity;
  /** The first cut at which the quota is read again. */
  #nextReadBatch = 0n;
  #isReading = false;

  constructor(
    private readonly session: Session,
    private readonly trader: number,
    private readonly onRead: () => void,
  ) {}

  /** Returns an error if an envelope of `slots` must wait for acknowledgments. */
  checkSlots(slots: number): GatewayError | undefined {
    const { parameters, cutBatch } = this.session.view;
    const hasLimits = (parameters.rules_version ?? 1) >= LIMITS_RULES_VERSION;
    if (this.usedSlots === 0 || this.usedSlots + slots <= this.slots || !hasLimits) {
      return undefined;
    }
    if (!this.#isReading && cutBatch >= this.#nextReadBatch) {
      void this.#readQuota();
    }
    return new GatewayError({
      code: ErrorCode.OVERLOADED,
      message: "the trader's earlier operations use its quota_slots",
    });
  }

  /** Follows a verdict of over_quota. */
  forgetQuota(): void {
    this.slots = MAX_BODY_OPERATIONS;
    this.#lastReadSlots = Infinity;
    this.#nextReadBatch = 0n;
  }

  /** Adopts a higher quota only at its second reading, since verdicts use that of max_unsettled_batches ago. */
  async #readQuota(): Promise<void> {
    const { view } = this.session;
    this.#isReading = true;
    const query = runQuery(this.session, { case: "getTrader", value: { trader: this.trader, limit: 1 } }, "trader");
    const reply = await query.catch(() => undefined);
    this.#isReading = false;
    this.#nextReadBatch = view.cutBatch + BigInt(reply ? view.parameters.max_unsettled_batches : 1);
    if (reply) {
      const ownSlots = reply.limits.find(({ kind }) => kind === LimitKind.QUOTA_SLOTS)?.value;
      const slots = ownSlots || (view.parameters.trader_quota_slots ?? MAX_BODY_OPERATIONS);
      this.slots = Math.min(slots, this.#lastReadSlots);
      this.#lastReadSlots = slots;
      this.onRead();
    }
  }
}
