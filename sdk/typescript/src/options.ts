/** The objects that the methods of `Client` accept, and their run-time checks. */

import { checkBoolean, checkProperties } from "./arguments.js";
import { checkUint, type Integer } from "./bytes.js";
import type { RecordKind } from "./generated/kiwara/v1/queries_pb.js";
import type { SettledBatch, Side, TimeInForce } from "./generated/kiwara/v1/records_pb.js";
import type { SessionOptions } from "./session.js";
import type { SeenCut } from "./seen-cut.js";

/** A Date holds any time of this many bits. */
const MAX_TIME_BITS = 52;

export interface ClientOptions extends SessionOptions {
  /** Receives the trader's records in strictly increasing batch order. Batches without any may be skipped. */
  onSettlement?(batch: SettledBatch): void;
  /** Resumes `onSettlement` after this batch. The default is the latest settled batch. */
  afterBatch?: bigint;
  /** The `seenCut` of an earlier client. This one stops with BATCH_LOST if the network's chain contradicts it. */
  seenCut?: SeenCut;
  /** Bounds how many batches after the last known cut a sent operation can take effect. The default lasts about 5 s. */
  expiryBatches?: number;
  /**
   * Keeps submissions without credit queued, in order, for the delivery timeout of 5 s, unless they delay a cancel. Set
   * it if you would otherwise submit them again, which loses their order.
   */
  holdsDuringOverload?: boolean;
  /** How long `Client.connect` keeps trying the gateways. The default is 10 s. */
  connectTimeoutMs?: number;
  /**
   * Checks every settlement and outcome against the matchers' signatures, and leaves a gateway that forges one. It
   * needs rules version 2. Set it if you do not trust the gateways and ledger nodes. It is off by default because of
   * its cost to the servers; see journal/trader-proofs.md.
   */
  verifySettlements?: boolean;
}

/** A limit order with a decimal price and quantity. */
export interface OrderRequest {
  account: Integer;
  /** A symbol or an ID. */
  instrument: string | number;
  side: Side;
  quantity: string;
  price: string;
  /** The default counts up from a random start, so that it differs from the IDs of the trader's other clients. */
  clientOrderId?: bigint;
  /** The default is GOOD_TILL_TIME if `expiryMs` is given, and otherwise GOOD_TILL_CANCELLED. */
  timeInForce?: TimeInForce;
  expiryMs?: Integer;
  /** As in a LimitOrder. */
  postOnly?: boolean;
}

export interface HistoryQuery {
  /** The range is inclusive, and defaults to everything that has settled. */
  firstBatch?: bigint;
  lastBatch?: bigint;
  newestFirst?: boolean;
  /** The default is every kind. FILL selects fills, and POSTING balance changes. */
  kinds?: RecordKind[];
  /**
   * Selects only the records that name this account: openings, fills, refunds, movements, postings, and changes of its
   * status or of an allowlist entry.
   */
  account?: bigint;
  /** For a holder of a role or the administrator: selects the log of administrative actions instead. */
  adminActions?: boolean;
}

export interface MarketQuery {
  /** These get their clearing price, volume, imbalance, depth and auction curves. */
  instruments?: number[];
  /** Adds the price, volume and imbalance of every instrument that trades. Tickers are not replayed. */
  tickers?: boolean;
  afterBatch?: bigint;
}

export function checkClientOptions(options: ClientOptions): void {
  checkProperties("options", options, {
    network: true,
    trader: true,
    gateways: true,
    onConnection: true,
    onSettlement: true,
    afterBatch: true,
    seenCut: true,
    connectTimeoutMs: true,
    expiryBatches: true,
    holdsDuringOverload: true,
    disableStandby: true,
    immediateAcknowledgments: true,
    verifySettlements: true,
  });
  checkBoolean("verifySettlements", options.verifySettlements ?? false);
  checkBoolean("holdsDuringOverload", options.holdsDuringOverload ?? false);
  checkBoolean("disableStandby", options.disableStandby ?? false);
  checkBoolean("immediateAcknowledgments", options.immediateAcknowledgments ?? false);
  checkUint("afterBatch", options.afterBatch ?? 0, 64);
  if (options.seenCut) {
    checkProperties("seenCut", options.seenCut, { batch: true, timeMs: true });
    checkUint("seenCut.batch", options.seenCut.batch, 64);
    checkUint("seenCut.timeMs", options.seenCut.timeMs, MAX_TIME_BITS);
  }
  checkUint("connectTimeoutMs", options.connectTimeoutMs ?? 0, 31);
  if (options.trader) {
    checkProperties("trader", options.trader, { id: true, key: true });
    checkUint("trader.id", options.trader.id, 32);
  }
}

export function checkHistoryQuery(query: HistoryQuery): void {
  checkProperties("query", query, {
    firstBatch: true,
    lastBatch: true,
    newestFirst: true,
    kinds: true,
    account: true,
    adminActions: true,
  });
  checkBoolean("adminActions", query.adminActions ?? false);
  checkUint("account", query.account ?? 0, 64);
  checkUint("firstBatch", query.firstBatch ?? 0, 64);
  checkUint("lastBatch", query.lastBatch ?? 0, 64);
  checkBoolean("newestFirst", query.newestFirst ?? false);
  for (const kind of query.kinds ?? []) {
    checkUint("an entry of kinds", kind, 31);
  }
}

export function checkMarketQuery(query: MarketQuery): void {
  checkProperties("query", query, { instruments: true, tickers: true, afterBatch: true });
  checkUint("afterBatch", query.afterBatch ?? 0, 64);
  checkBoolean("tickers", query.tickers ?? false);
  for (const instrument of query.instruments ?? []) {
    checkUint("an entry of instruments", instrument, 32);
  }
}
