import { type CutHeader, readCutCertificate, verifyCutCertificate } from "./acknowledgment.js";
import { checkRange, Reader } from "./bytes.js";
import { GatewayError } from "./errors.js";
import { ErrorCode } from "./generated/kiwara/v1/gateway_pb.js";
import type { Progress } from "./generated/kiwara/v1/queries_pb.js";
import type { SettledBatch } from "./generated/kiwara/v1/records_pb.js";
import type { Network, NetworkParameters } from "./network.js";
import { verifyResultCertificate } from "./proof.js";
import { ContradictionError, isContradicted, type SeenCut } from "./seen-cut.js";
import { readElapsedMs } from "./timers.js";

/** Bounds how long a gateway can keep a client sealing for an epoch that has ended. */
export const MAX_HEADER_AGE_MS = 60_000;
/** Spaces the requests for a newer header during an outage. */
const HEADER_RETRY_MS = 5000;
/** How far a cut usually is ahead of the settlement stream. */
const MAX_STANDBY_LEAD_BATCHES = 2n;
/** The part of an envelope's expiry margin that a pause or a disconnection may use up. */
const MAX_GAP_BATCHES = 5;
/** A longer expiry allows this part of it, which is a second by default under each preset. */
const GAP_SHARE = 1 / 5;
/** The part of the default expiry that the lag of `cutBatch` may use up. It covers the batches that an idle stream skips. */
export const EXPIRY_MARGIN_BATCHES = 15;
/** Keeps the time for a failover or a gateway's queue at short batch intervals. */
export const MIN_EXPIRY_MARGIN_MS = 3000;
/** The part of a shorter expiry that is kept for the delivery, unless that exceeds two thirds of it. */
const DELIVERY_BATCHES = 10;
/** The matchers' clocks may be this much faster than the client's. */
const MAX_CLOCK_RATE = 17 / 16;
const DISTANT_BATCH = 1n << 62n;

export function maxBatch(first: bigint, second: bigint): bigint {
  return first > second ? first : second;
}

export function minBatch(first: bigint, second: bigint): bigint {
  return first < second ? first : second;
}

function convertHeader({ batch, time_ms }: CutHeader): SeenCut {
  return { batch: BigInt(batch), timeMs: BigInt(time_ms) };
}

/** What a client knows of the network's progress. */
export class ChainView {
  /** A lower bound on the network's last cut, unless the primary lies. */
  cutBatch = 0n;
  /** The last time at which `cutBatch` was following the network. It is a value of `readElapsedMs`. */
  cutCurrentAtMs = readElapsedMs();
  /** The distance from `cutBatch` to a new envelope's expiry. */
  expiryBatches = Infinity;
  /** The highest batch of a verified cut or result certificate. */
  certifiedBatch = 0n;
  /** The highest settled batch that any stream or reply has shown. */
  settledBatch = 0n;
  /** The latest certified cut header, and the latest of the epoch before it. */
  header?: CutHeader;
  previousHeader?: CutHeader;
  /** Follows `#latestCut`, but only on a chain that has its previous value. */
  seenCut?: SeenCut;
  /** That of the highest verified certificate. */
  #latestCut?: SeenCut;
  /** When a gateway last described its progress. */
  progressAtMs = 0;
  /** The time of `header`, or that of its arrival if this machine's clock is behind. */
  #headerCutAtMs = 0;
  /** When the latest answered probe was sent, and `cutBatch` after its reply. */
  #probe = { sentAtMs: -Infinity, cutBatch: 0n };

  constructor(readonly network: Network) {}

  get parameters(): NetworkParameters {
    return this.network.getParameters(this.cutBatch + 1n);
  }

  /** The quota of a trader without its own. Verdicts use that of max_unsettled_batches ago. */
  get defaultQuotaSlots(): number {
    const { trader_quota_slots, max_unsettled_batches } = this.parameters;
    const earlier = this.network.getParameters(Number(this.cutBatch) + 1 - max_unsettled_batches);
    return Math.min(trader_quota_slots ?? Infinity, earlier.trader_quota_slots ?? Infinity);
  }

  /** Leaves out a revoked gateway, and an added one only if a certified cut and the clock show that it is still to come. */
  get servingGateways(): number[] {
    return this.network.listServingGateways(this.header ? this.#estimateLastCut(this.header) : DISTANT_BATCH);
  }

  /** A revocation counts once the clock allows for its batch, so that the gateway cannot postpone it by reporting an old one. */
  isGatewayRevoked(index: number): boolean {
    return this.header !== undefined && this.network.isGatewayRevoked(index, this.#estimateLastCut(this.header));
  }

  /** 0 under escrow. */
  get revealWindowMs(): number {
    return this.header?.epoch ? 0 : this.parameters.reveal_window_ms;
  }

  /**
   * Whether `cutBatch` is too old to base an expiry on, as after a blocked event loop, a suspension or a disconnection.
   * A received message proves nothing then, since it may have waited in a buffer. A stream that is idle or replays
   * old batches also leaves `cutBatch` behind, which shows in the time since the last probe.
   */
  get isCutStale(): boolean {
    const nowMs = readElapsedMs();
    const intervalMs = this.parameters.batch_interval_ms;
    const lagBatches = (nowMs - this.#probe.sentAtMs) / intervalMs - Number(this.cutBatch - this.#probe.cutBatch);
    const spareBatches = Math.max(this.expiryBatches - DELIVERY_BATCHES, Math.floor((this.expiryBatches - 1) / 3));
    // A client without a trader has no expiry.
    const gapBatches = Number.isFinite(this.expiryBatches) ? Math.floor(this.expiryBatches * GAP_SHARE) : 0;
    return (
      nowMs - this.cutCurrentAtMs > Math.max(MAX_GAP_BATCHES, gapBatches) * intervalMs ||
      lagBatches > Math.min(spareBatches, EXPIRY_MARGIN_BATCHES)
    );
  }

  /** Follows the reply to a probe. `sentAtMs` is a value of `readElapsedMs`. */
  markProbed(sentAtMs: number): void {
    this.cutCurrentAtMs = Math.max(this.cutCurrentAtMs, sentAtMs);
    if (sentAtMs > this.#probe.sentAtMs) {
      this.#probe = { sentAtMs, cutBatch: this.cutBatch };
    }
  }

  /** Whether the client should ask for a newer certified header. */
  get needsHeader(): boolean {
    return this.#isHeaderAging && Date.now() - this.progressAtMs > HEADER_RETRY_MS;
  }

  /** Takes a verified header. Throws a ContradictionError if it contradicts `seenCut`. */
  observeHeader(header: CutHeader): void {
    const cut = convertHeader(header);
    if (isContradicted(this.seenCut, cut)) {
      throw new ContradictionError(this.seenCut, cut);
    }
    this.observeCertifiedTime(cut);
    if (header.batch > (this.header?.batch ?? 0)) {
      this.previousHeader = header.epoch === this.header?.epoch ? this.previousHeader : this.header;
      this.header = header;
      this.#headerCutAtMs = Math.min(header.time_ms, Date.now());
      this.advanceCertified(BigInt(header.batch));
    }
  }

  /** Takes each verified cut or result. */
  observeCertifiedTime({ batch, timeMs }: SeenCut): void {
    if (batch > (this.#latestCut?.batch ?? 0n) && !this.network.findRecovery(batch)) {
      this.#latestCut = { batch, timeMs };
    }
  }

  advanceCut(batch: bigint): void {
    this.cutBatch = maxBatch(this.cutBatch, batch);
  }

  advanceCertified(batch: bigint): void {
    this.certifiedBatch = maxBatch(this.certifiedBatch, batch);
    this.network.retireKeys(batch);
    this.advanceCut(batch);
  }

  advanceSettled(batch: bigint): void {
    // A gateway serves no batch from `seenCut` on before it has compared that cut.
    const seenBatch = this.seenCut?.batch ?? 0n;
    if (batch >= seenBatch && this.#latestCut && this.#latestCut.batch > seenBatch) {
      this.seenCut = this.#latestCut;
    }
    this.settledBatch = maxBatch(this.settledBatch, batch);
    this.advanceCut(batch);
  }

  /** Drops the previous primary's claim of the last cut. If the new one differs much, the next seal asks again. */
  resetCut(claimedBatch: bigint): void {
    const previousBatch = this.cutBatch;
    this.cutBatch = maxBatch(this.certifiedBatch, claimedBatch);
    if (previousBatch - this.cutBatch > MAX_GAP_BATCHES) {
      this.cutCurrentAtMs = -Infinity;
    }
  }

  /** Throws for a batch that cannot exist yet. No other gateway could serve a client that had accepted it. */
  checkSettledClaim(batch: bigint): void {
    if (this.header && batch > maxBatch(this.certifiedBatch, this.settledBatch)) {
      const lastBatch = this.#estimateLastCut(this.header) + this.parameters.max_unsettled_batches;
      checkRange(`the settled batch after the certified cut ${this.header.batch}`, batch, 0, lastBatch);
    }
  }

  /** Throws BATCH_LOST if a disaster recovery has voided the settled `batch`. */
  checkNotLost(batch: bigint): void {
    // The last skipped batch names the recovered state until the next one settles.
    const recovery = this.network.findRecovery(batch);
    if (recovery && batch + 1n < recovery.resumeBatch) {
      const message = `batch ${batch} was lost: a disaster recovery restored batch ${recovery.lastBatch} and resumed at batch ${recovery.resumeBatch}`;
      throw new GatewayError({ code: ErrorCode.BATCH_LOST, message });
    }
  }

  /** The greater of the ages by the clock and by `cutBatch`, which bounds how far a gateway can postpone an expiry. */
  computeHeaderAgeMs({ batch, time_ms }: CutHeader): number {
    return Math.max(Date.now() - time_ms, (Number(this.cutBatch) - batch) * this.parameters.batch_interval_ms);
  }

  /**
   * Accepts an uncertified cut from the primary only. Verifies the certificate only if `needsCertificate` is set, it has
   * another epoch, is ahead of `cutBatch` or the clock, or the known header is aging.
   */
  async observeProgress(progress: Progress, isPrimary: boolean, needsCertificate: boolean): Promise<void> {
    this.progressAtMs = Date.now();
    if (isPrimary) {
      this.advanceCut(progress.cutBatch);
    }
    if (progress.cutCertificate.length === 0) {
      return;
    }
    const certificate = readCutCertificate(new Reader(progress.cutCertificate));
    const { batch, epoch } = certificate.header;
    const isAhead =
      !this.header || batch > this.cutBatch + MAX_STANDBY_LEAD_BATCHES || batch > this.#estimateLastCut(this.header);
    const isNeeded =
      (needsCertificate && batch > (this.header?.batch ?? 0)) ||
      isContradicted(this.seenCut, convertHeader(certificate.header));
    if (epoch !== this.header?.epoch || isNeeded || isAhead || this.#isHeaderAging) {
      await verifyCutCertificate(this.network, certificate);
      this.observeHeader(certificate.header);
    }
  }

  /** Verifies the certificate of `settled` if there is one, and no other shows that the batch exists. */
  async observeResultCertificate(settled: SettledBatch): Promise<void> {
    const { batch, certificate } = settled;
    if (batch > this.certifiedBatch && certificate.length > 0 && !this.network.findRecovery(batch)) {
      await verifyResultCertificate(this.network, settled);
      this.observeCertifiedTime(settled);
      this.advanceCertified(batch);
    }
  }

  get #isHeaderAging(): boolean {
    return Boolean(this.header && this.computeHeaderAgeMs(this.header) > MAX_HEADER_AGE_MS / 2);
  }

  /** Assumes that every cut since `header` was punctual. */
  #estimateLastCut({ batch }: CutHeader): number {
    const getIntervalMs = (at: bigint) => this.network.getParameters(at).batch_interval_ms;
    const intervalMs = Math.min(...[BigInt(batch), this.cutBatch + 1n, DISTANT_BATCH].map(getIntervalMs));
    return batch + 1 + Math.floor((Math.max(0, Date.now() - this.#headerCutAtMs) / intervalMs) * MAX_CLOCK_RATE);
  }
}
