import { checkNoExtraArguments, checkProperties } from "./arguments.js";
import { type BookEvent, readDepth } from "./book.js";
import { BookWatcher } from "./book-watcher.js";
import { checkRange, checkUint, type Integer } from "./bytes.js";
import { Catalog } from "./catalog.js";
import { EXPIRY_MARGIN_BATCHES, MIN_EXPIRY_MARGIN_MS, minBatch } from "./chain-view.js";
import { CutBound, MAX_CLOCK_LEAD_MS } from "./cut-bound.js";
import { createUnavailableError, EnvelopeError, GatewayError } from "./errors.js";
import { confirmExpiries } from "./expiry.js";
import { ErrorCode } from "./generated/kiwara/v1/gateway_pb.js";
import {
  type Balances,
  type Catalog as CatalogPage,
  type Depth,
  type Market,
  type NetworkStatus,
  type OpenOrders,
  OrderState,
  type OrderStatus,
  type Progress,
  RecordKind,
  type Trader,
  type Trades,
  type Roles,
  type TraderList,
} from "./generated/kiwara/v1/queries_pb.js";
import { type SettledBatch, TimeInForce, type Record as TraderRecord } from "./generated/kiwara/v1/records_pb.js";
import { buildResolution, findResolution, parseHandle, type Resolution } from "./handle.js";
import { createOrderIdGenerator } from "./identifiers.js";
import { LagMonitor } from "./lag-monitor.js";
import { limitPriceRead, MarketCache } from "./market-cache.js";
import { checkMarketOrderRequest, type MarketOrderRequest, priceMarketOrder } from "./market-order.js";
import type { Network } from "./network.js";
import { type LimitOrder, type Operation, ORDER_PROPERTIES } from "./operations.js";
import {
  type ClientOptions,
  checkClientOptions,
  checkHistoryQuery,
  checkMarketQuery,
  type HistoryQuery,
  type MarketQuery,
  type OrderRequest,
} from "./options.js";
import { Outbox } from "./outbox.js";
import { extractProof, type Proof, verifyProof, verifySettlement } from "./proof.js";
import { checkTraders, joinFragment, PAGE_LIMIT, RECORD_FEATURES, readPages, runQuery } from "./requests.js";
import type { SeenCut } from "./seen-cut.js";
import { Session } from "./session.js";
import { type Stream, Subscription } from "./stream.js";
import type { OrderResult, Result } from "./result.js";
import type { Submission } from "./submission.js";
import { readElapsedMs } from "./timers.js";

const DEFAULT_CONNECT_TIMEOUT_MS = 10_000;
const MAX_STREAM_INSTRUMENTS = 1 << 16;
const SNAPSHOT_POLL_INTERVAL_MS = 500;
/** A read waits this long and this many intervals for the gateway's next settled batch. That outlasts a change of gateways. */
const CATCH_UP_TIMEOUT_MS = 5000;
const CATCH_UP_BATCHES = 15;
/** Keeps a long batch interval from delaying a result by one more interval. */
const MAX_POLL_INTERVAL_MS = 1000;
/** Takes 8,900 years at one batch per millisecond. A `lastBatch` from it on means no limit. */
const UNREACHABLE_BATCH = 1n << 48n;

/**
 * One trader's connection to the exchange. It seals each order for the network's reveal mode, verifies the matchers'
 * acknowledgment, fails over between gateways without repeating its effect, and reports the settled outcome.
 *
 * Each query reflects one settled batch, which it names and which is not older than `settledBatch`.
 */
export class Client {
  /** The assets and instruments as of the connection or the last `refreshCatalog`. */
  catalog!: Catalog;
  readonly #network: Network;
  readonly #expiryBatches: bigint;
  readonly #session: Session;
  readonly #markets: MarketCache;
  readonly #settlements: Stream;
  readonly #trading?: { trader: number; outbox: Outbox };
  readonly #generateOrderId = createOrderIdGenerator();

  private constructor(options: ClientOptions) {
    const { network, trader, afterBatch, onSettlement, holdsDuringOverload = false } = options;
    const { batch_interval_ms, max_unsettled_batches, max_expiry_batches } = network.file.parameters;
    const marginBatches = Math.max(EXPIRY_MARGIN_BATCHES, Math.floor(MIN_EXPIRY_MARGIN_MS / batch_interval_ms));
    const { expiryBatches = Math.min(max_unsettled_batches + marginBatches, max_expiry_batches) } = options;
    this.#expiryBatches = checkRange("expiryBatches", expiryBatches, 1, max_expiry_batches);
    this.#network = network;
    this.#session = new Session(options, options.verifySettlements);
    this.#markets = new MarketCache(this.#session);
    this.#session.view.settledBatch = afterBatch ?? 0n;
    this.#session.view.seenCut = options.seenCut && {
      batch: BigInt(options.seenCut.batch),
      timeMs: BigInt(options.seenCut.timeMs),
    };
    const selection = { afterBatch, traders: trader ? [trader.id] : [] };
    const subscription = new Subscription(this.#session, selection, {
      deliverBatch: (batch) => {
        // The callback precedes the promises that the batch resolves.
        let isDelivered = false;
        queueMicrotask(() => isDelivered && onSettlement?.(batch));
        isDelivered = this.#trading?.outbox.handleSettlement(batch) ?? true;
        return isDelivered;
      },
      verifyBatch: options.verifySettlements ? (batch) => verifySettlement(network, trader?.id, batch) : undefined,
    });
    this.#settlements = subscription.stream;
    this.#settlements.closed.catch((error) => this.#session.stop(error));
    if (trader) {
      this.#session.view.expiryBatches = Number(this.#expiryBatches);
      const outbox = new Outbox(this.#session, subscription, network, trader, this.#expiryBatches, holdsDuringOverload);
      this.#trading = { trader: trader.id, outbox };
      this.#session.channels.set(0n, this.#trading.outbox);
    }
    this.#session.start();
    new LagMonitor(this.#session.failover, this.#session.view, subscription).start();
  }

  /** Connects to a gateway, authenticates and loads the catalog. */
  static async connect(options: ClientOptions): Promise<Client> {
    checkClientOptions(options);
    const client = new Client(options);
    const session = client.#session;
    const timer = setTimeout(() => {
      const failures = [...session.failover.failures.values()];
      const reasons = failures.map(({ message }) => message).join("; ") || "connectTimeoutMs has elapsed";
      const cause = failures.length > 1 ? new AggregateError(failures) : failures[0];
      session.stop(new Error(`no gateway is ready: ${reasons}`, { cause }));
    }, options.connectTimeoutMs ?? DEFAULT_CONNECT_TIMEOUT_MS);
    try {
      await Promise.all([client.#settlements.opened, client.refreshCatalog()]);
      return client;
    } catch (error) {
      client.close();
      throw error;
    } finally {
      clearTimeout(timer);
    }
  }

  /** Resolves after `close`, and rejects if the client stops by itself, as when its key is revoked. */
  get closed(): Promise<void> {
    return this.#settlements.closed;
  }

  /** The highest settled batch that the client has seen. */
  get settledBatch(): bigint {
    return this.#session.view.settledBatch;
  }

  /**
   * What to store beside a cursor, and to pass as `seenCut` after a restart. Nodes that are all restored from backups
   * settle the same batch numbers again, which a cursor alone does not show.
   */
  get seenCut(): SeenCut | undefined {
    return this.#session.view.seenCut;
  }

  /** Disconnects. Pending submissions reject with the status "unknown" or "refused". Open orders stay open. */
  close(): void {
    this.#settlements.close();
    this.#session.stop(new Error("the client is closed"));
  }

  /** Places an order, and resolves when its batch has settled. */
  async placeOrder(request: OrderRequest, ...extraArguments: never[]): Promise<OrderResult> {
    checkNoExtraArguments("placeOrder", extraArguments);
    const { orders } = await this.#getTrading().outbox.executeOperations([
      { kind: "placeOrder", order: this.buildOrder(request) },
    ]);
    return orders[0] as OrderResult;
  }

  /** Places the order of `buildMarketOrder`, and resolves when its batch has settled. The queue's 5 s include the read. */
  async placeMarketOrder(request: MarketOrderRequest, ...extraArguments: never[]): Promise<OrderResult> {
    checkNoExtraArguments("placeMarketOrder", extraArguments);
    const calledAtMs = readElapsedMs();
    const order = await this.buildMarketOrder(request);
    const { orders } = await this.#getTrading().outbox.executeOperations([{ kind: "placeOrder", order }], calledAtMs);
    return orders[0] as OrderResult;
  }

  /**
   * Calls `getMarketPrivately`, and returns a limit order for one batch, or for a call, whose price is the collar beyond
   * the market's. Rejects with the status "refused" if the read takes 5 s.
   */
  async buildMarketOrder(request: MarketOrderRequest, ...extraArguments: never[]): Promise<LimitOrder> {
    checkNoExtraArguments("buildMarketOrder", extraArguments);
    checkMarketOrderRequest(request);
    const copy = { ...request };
    const market = await limitPriceRead(this.getMarketPrivately(this.catalog.getInstrument(copy.instrument).id));
    const order = priceMarketOrder(this.catalog, market, copy);
    return { ...order, clientOrderId: copy.clientOrderId ?? this.#generateOrderId() };
  }

  async cancelOrder(clientOrderId: Integer, ...extraArguments: never[]): Promise<Result> {
    checkNoExtraArguments("cancelOrder", extraArguments);
    return this.execute({ kind: "cancelOrder", clientOrderId });
  }

  /** Submits `operations` and waits for settlement. Rejects with an EnvelopeError or an OperationError. */
  async execute(...operations: Operation[]): Promise<Result> {
    return this.#getTrading().outbox.executeOperations(operations);
  }

  /** Sends 1 to 1,024 operations that are applied in order in one batch. Each succeeds or fails by itself. */
  submit(...operations: Operation[]): Submission {
    return this.#getTrading().outbox.submitOperations(operations);
  }

  /**
   * Waits until the submission that `handle` names has an outcome or has expired. The handle is that of an
   * EnvelopeError with the status "unknown", from any client of this trader. If one gateway denies an outcome, and
   * the client has another that does not answer or sets `verifySettlements`, it rejects with such an error again.
   */
  async resolve(handle: string, ...extraArguments: never[]): Promise<Resolution> {
    checkNoExtraArguments("resolve", extraArguments);
    const parsed = parseHandle(this.#network, handle);
    const { trader } = this.#getTrading();
    if (parsed.trader !== trader) {
      throw new RangeError(`the handle belongs to trader ${parsed.trader}, expected ${trader}`);
    }
    for (let { firstBatch } = parsed; firstBatch <= parsed.expiryBatch;) {
      await this.#pollProgress(({ settledBatch }) => settledBatch >= firstBatch);
      const lastBatch = minBatch(this.settledBatch, parsed.expiryBatch);
      for await (const batch of this.#readBatches({ firstBatch, lastBatch, kinds: [RecordKind.OUTCOME] })) {
        const resolution = findResolution(parsed, batch);
        if (resolution) {
          return resolution;
        }
      }
      firstBatch = lastBatch + 1n;
    }
    const { found, error } = await confirmExpiries(this.#session, [parsed]);
    const hidden = found.get(parsed);
    if (hidden) {
      return buildResolution(parsed, hidden.batch, hidden.outcome);
    }
    if (error) {
      throw new EnvelopeError("unknown", undefined, error, handle);
    }
    return { state: "expired", status: "expired", batch: parsed.expiryBatch, codes: [], creations: [] };
  }

  /**
   * Waits until every envelope that was sent before the call, with no greater `expiryBatches`, has settled or expired.
   * After a crash, call it before concluding from a query that an operation did not take effect. It needs cuts from after
   * the call, so it waits while the network is stopped, and as much longer as this machine's clock is ahead.
   */
  async waitForEarlierEnvelopes(...extraArguments: never[]): Promise<void> {
    checkNoExtraArguments("waitForEarlierEnvelopes", extraArguments);
    const { view } = this.#session;
    // The margin covers this machine's clock being behind by a cut's delivery time.
    const batchCount = BigInt(view.parameters.max_unsettled_batches) + this.#expiryBatches;
    const bound = new CutBound();
    await this.#pollProgress(({ settledBatch }) => {
      const cutBatch = bound.observeCut(view.header);
      return cutBatch !== undefined && settledBatch >= cutBatch + batchCount;
    });
  }

  /** Converts `request` to ticks and lots, or throws a RangeError that names the tick or lot size. */
  buildOrder(request: OrderRequest, ...extraArguments: never[]): LimitOrder {
    checkNoExtraArguments("buildOrder", extraArguments);
    checkProperties("order", request, ORDER_PROPERTIES);
    const instrument = this.catalog.getInstrument(request.instrument);
    const defaultTimeInForce =
      request.expiryMs === undefined ? TimeInForce.GOOD_TILL_CANCELLED : TimeInForce.GOOD_TILL_TIME;
    return {
      ...request,
      clientOrderId: request.clientOrderId ?? this.#generateOrderId(),
      instrument: instrument.id,
      timeInForce: request.timeInForce ?? defaultTimeInForce,
      price: instrument.price.parse(request.price),
      quantity: instrument.quantity.parse(request.quantity),
    };
  }

  async refreshCatalog(...extraArguments: never[]): Promise<Catalog> {
    checkNoExtraArguments("refreshCatalog", extraArguments);
    const { pages, lastPage } = await readPages<CatalogPage>(
      (previous) => {
        const value = { firstId: previous?.nextId, limit: PAGE_LIMIT, batch: previous?.batch };
        return runQuery(this.#session, { case: "getCatalog", value }, "catalog");
      },
      (page) => page.nextId,
    );
    this.catalog = new Catalog({
      ...lastPage,
      assets: pages.flatMap((page) => page.assets),
      instruments: pages.flatMap((page) => page.instruments),
    });
    return this.catalog;
  }

  /** Returns the non-zero balances of 1 to 4,096 of the trader's accounts. */
  async getBalances(...accounts: Integer[]): Promise<Balances> {
    const { trader } = this.#getTrading();
    const accountIds = accounts.map((account) => checkUint("account", account, 64));
    const { pages, lastPage } = await readPages<Balances>(
      (previous) => {
        const value = {
          trader,
          accounts: accountIds,
          first: previous?.next,
          limit: PAGE_LIMIT,
          batch: previous?.batch,
        };
        return runQuery(this.#session, { case: "getBalances", value }, "balances");
      },
      (page) => page.next,
    );
    return { ...lastPage, balances: pages.flatMap((page) => page.balances) };
  }

  /** Returns the trader's keys and accounts. */
  async getTrader(...extraArguments: never[]): Promise<Trader> {
    checkNoExtraArguments("getTrader", extraArguments);
    const { trader } = this.#getTrading();
    const { pages, lastPage } = await readPages<Trader>(
      (previous) => {
        const value = { trader, firstAccount: previous?.nextAccount, limit: PAGE_LIMIT, batch: previous?.batch };
        return runQuery(this.#session, { case: "getTrader", value }, "trader");
      },
      (page) => page.nextAccount,
    );
    return {
      ...lastPage,
      accounts: pages.flatMap((page) => page.accounts),
      accountStatuses: pages.flatMap((page) => page.accountStatuses),
      holders: pages.flatMap((page) => page.holders),
    };
  }

  /** Returns the holders and the threshold of each role. Only a holder or the administrator may call it. */
  async getRoles(...extraArguments: never[]): Promise<Roles> {
    checkNoExtraArguments("getRoles", extraArguments);
    return await runQuery(this.#session, { case: "getRoles", value: {} }, "roles");
  }

  /** Returns every trader at one batch. Only the administrator or a holder of a role may call it. */
  async listTraders(...extraArguments: never[]): Promise<TraderList> {
    checkNoExtraArguments("listTraders", extraArguments);
    const { pages, lastPage } = await readPages<TraderList>(
      (previous) => {
        const value = { firstId: previous?.nextId, batch: previous?.batch };
        return runQuery(this.#session, { case: "listTraders", value }, "traderList");
      },
      (page) => page.nextId,
    );
    return { ...lastPage, traders: pages.flatMap((page) => page.traders) };
  }

  /** Returns all open orders at one batch, by increasing client order ID. */
  async getOpenOrders(...extraArguments: never[]): Promise<OpenOrders> {
    checkNoExtraArguments("getOpenOrders", extraArguments);
    const { trader } = this.#getTrading();
    const { pages, lastPage } = await readPages<OpenOrders>(
      (previous) => {
        const value = { trader, firstOrderId: previous?.nextOrderId, limit: PAGE_LIMIT, batch: previous?.batch };
        return runQuery(this.#session, { case: "getOpenOrders", value }, "openOrders");
      },
      (page) => page.nextOrderId,
    );
    return { ...lastPage, orders: pages.flatMap((page) => page.orders) };
  }

  /** Finds the latest order with `clientOrderId` in the settled history up to the result's `batch`. */
  async getOrderStatus(clientOrderId: bigint, ...extraArguments: never[]): Promise<OrderStatus> {
    checkNoExtraArguments("getOrderStatus", extraArguments);
    checkUint("clientOrderId", clientOrderId, 64);
    const { trader } = this.#getTrading();
    let status: OrderStatus | undefined;
    let rejectedReplacement: OrderStatus | undefined;
    let searchedBatch: bigint | undefined;
    do {
      const value = { trader, clientOrderId, lastBatch: status?.nextBatch };
      status = await runQuery(this.#session, { case: "getOrderStatus", value }, "orderStatus");
      if (status.state !== OrderState.OPEN) {
        // A continued search reads only older batches, whichever batch its reply names.
        searchedBatch ??= status.batch;
        status.batch = searchedBatch;
      }
      if (status.state !== OrderState.UNKNOWN) {
        return status;
      }
      if (status.stateBatch !== 0n) {
        rejectedReplacement ??= { ...status, state: OrderState.REJECTED, nextBatch: 0n };
      }
    } while (status.nextBatch !== 0n);
    return rejectedReplacement ?? status;
  }

  /**
   * Yields the batches that have a selected record, and fetches them one page at a time. Rejects with BATCH_LOST if the
   * range continues a read that a disaster has voided: if the batch before `firstBatch` was lost or, with `newestFirst`,
   * `lastBatch`. It ends before `lastBatch` only if a cut from after the call shows that this had not settled. Without
   * such a cut, it rejects with UNAVAILABLE.
   */
  async *readHistory(query: HistoryQuery = {}, ...extraArguments: never[]): AsyncGenerator<SettledBatch> {
    checkNoExtraArguments("readHistory", extraArguments);
    checkHistoryQuery(query);
    yield* this.#readBatches(query, query.newestFirst ? query.lastBatch : BigInt(query.firstBatch || 1n) - 1n);
  }

  /** `seenBatch` is the last batch of an earlier read that this one continues. */
  async *#readBatches(query: HistoryQuery & { proofs?: boolean }, seenBatch = 0n): AsyncGenerator<SettledBatch> {
    const { trader } = this.#getTrading();
    this.#session.view.checkNotLost(BigInt(seenBatch));
    const lastBatch = await this.#limitToSettled(BigInt(query.lastBatch ?? 0));
    const value = { ...query, lastBatch, trader, ...RECORD_FEATURES, offset: 0n };
    let partial: SettledBatch | undefined;
    for (let hasMore = true; hasMore;) {
      const page = await runQuery(this.#session, { case: "getHistory", value }, "history");
      this.#session.view.checkNotLost(BigInt(seenBatch));
      for (const fragment of page.batches) {
        // The query does not name the administrator.
        if (!query.adminActions) checkTraders(fragment, [trader]);
        partial = joinFragment(partial, fragment);
        if (!partial.hasMore) {
          yield partial;
          partial = undefined;
        }
      }
      value.offset = page.nextOffset;
      value.lastBatch ||= page.batch;
      value[query.newestFirst ? "lastBatch" : "firstBatch"] = page.nextBatch;
      hasMore = page.nextBatch !== 0n;
    }
  }

  /** Returns the first batch whose time is at least `timeMs`, or the next batch to settle if there is none. */
  async findBatch(timeMs: Integer, ...extraArguments: never[]): Promise<bigint> {
    checkNoExtraArguments("findBatch", extraArguments);
    const value = { timeMs: checkUint("timeMs", timeMs, 64) };
    return (await runQuery(this.#session, { case: "findBatch", value }, "foundBatch")).firstBatch;
  }

  /**
   * Returns the proof of the trader's records in `batch` that `isSelected` accepts, such as a fill or a movement.
   * It also discloses the trader's other records that the batch stored in the same sections.
   */
  async proveRecords(
    batch: bigint,
    isSelected: (record: TraderRecord) => boolean,
    ...extraArguments: never[]
  ): Promise<Proof> {
    checkNoExtraArguments("proveRecords", extraArguments);
    const firstBatch = checkRange("batch", batch, 1, Number.MAX_SAFE_INTEGER);
    for await (const settled of this.#readBatches({ firstBatch, lastBatch: firstBatch, proofs: true }, firstBatch)) {
      const proof = await extractProof(this.#network, this.#getTrading().trader, settled, isSelected);
      if (proof?.batch === firstBatch) {
        return proof;
      }
    }
    throw new GatewayError({ code: ErrorCode.NOT_FOUND, message: `the trader has no such record in batch ${batch}` });
  }

  /**
   * Returns the proof of every balance of `account` at the latest certified snapshot. It waits for one that holds the
   * account and is not before `firstBatch`. The proof also discloses up to 15 other accounts of the trader.
   */
  async proveBalances(account: Integer, firstBatch: Integer = 0, ...extraArguments: never[]): Promise<Proof> {
    checkNoExtraArguments("proveBalances", extraArguments);
    const value = {
      trader: this.#getTrading().trader,
      account: checkUint("account", account, 64),
      firstBatch: checkUint("firstBatch", firstBatch, 64),
    };
    for (;;) {
      const reply = await runQuery(this.#session, { case: "getBalanceProof", value }, "balanceProof");
      this.#session.view.checkNotLost(value.firstBatch);
      if (reply.proof.length > 0) {
        const proof = await verifyProof(this.#network, reply.proof);
        if (proof.batch < firstBatch || !proof.accounts.some(({ id }) => id === value.account)) {
          throw new Error(`the gateway's proof of batch ${proof.batch} is too old or lacks account ${account}`);
        }
        return proof;
      }
      await new Promise((resolve) => setTimeout(resolve, SNAPSHOT_POLL_INTERVAL_MS));
    }
  }

  /** Returns every price level of an instrument at one batch. `getMarket` has the best ten, at a far lower cost. */
  async getDepth(instrument: number, ...extraArguments: never[]): Promise<Depth> {
    checkNoExtraArguments("getDepth", extraArguments);
    checkUint("instrument", instrument, 32);
    return readDepth(this.#session, { instrument });
  }

  /** Returns a page of the auctions that traded, newest first. Its `nextBatch`, unless 0, is the next `lastBatch`. */
  async getTrades(
    instrument: number,
    query: { lastBatch?: bigint; limit?: number } = {},
    ...extraArguments: never[]
  ): Promise<Trades> {
    checkNoExtraArguments("getTrades", extraArguments);
    checkProperties("query", query, { lastBatch: true, limit: true });
    checkUint("instrument", instrument, 32);
    checkUint("lastBatch", query.lastBatch ?? 0, 64);
    checkRange("limit", query.limit ?? 0, 0, PAGE_LIMIT);
    const trades = await runQuery(this.#session, { case: "getTrades", value: { instrument, ...query } }, "trades");
    this.#session.view.checkNotLost(BigInt(query.lastBatch ?? 0));
    // Skipped batches have no trades, and a cursor among them would look like one from before the disaster.
    for (let recovery = this.#network.findRecovery(trades.nextBatch); recovery;) {
      trades.nextBatch = recovery.lastBatch;
      recovery = this.#network.findRecovery(trades.nextBatch);
    }
    return trades;
  }

  /** Returns the last auction and the depth of the instrument with this ID, which the gateway sees. */
  async getMarket(instrument: number, ...extraArguments: never[]): Promise<Market> {
    checkNoExtraArguments("getMarket", extraArguments);
    checkUint("instrument", instrument, 32);
    return runQuery(this.#session, { case: "getMarket", value: { instrument } }, "market");
  }

  /**
   * Returns what prices an order: a market without its last auction, and with only the best level of each side. It reads
   * every market, so the gateway does not learn `instrument`. Calls within 50 ms share the result: do not modify it.
   */
  async getMarketPrivately(instrument: number, ...extraArguments: never[]): Promise<Market> {
    checkNoExtraArguments("getMarketPrivately", extraArguments);
    checkUint("instrument", instrument, 32);
    const { batch, markets } = await this.#markets.getMarkets(this.settledBatch);
    const market = markets[instrument];
    if (market === undefined) {
      throw new RangeError(`instrument ${instrument} is not listed as of batch ${batch}`);
    }
    return market;
  }

  /** Describes the recent batches, the shards and the backlog as the gateway sees them. */
  async getNetworkStatus(...extraArguments: never[]): Promise<NetworkStatus> {
    checkNoExtraArguments("getNetworkStatus", extraArguments);
    return runQuery(this.#session, { case: "getNetworkStatus", value: {} }, "networkStatus");
  }

  /** Calls `onBatch` in strictly increasing batch order. Batches without a change may be skipped or empty. */
  watchMarkets(query: MarketQuery, onBatch: (batch: SettledBatch) => void, ...extraArguments: never[]): Stream {
    checkNoExtraArguments("watchMarkets", extraArguments);
    checkMarketQuery(query);
    const deliverBatch = (batch: SettledBatch) => {
      // A microtask keeps an exception in `onBatch` from failing the connection.
      queueMicrotask(() => onBatch(batch));
      return true;
    };
    return new Subscription(this.#session, query, { deliverBatch }).stream;
  }

  /**
   * Calls `onEvent` with a snapshot of the books of `instruments`, and then for each batch that changes a book or its
   * state. The books are exact at every depth, across failovers. If the connection falls further behind than the
   * ledger keeps changes, another snapshot follows.
   */
  watchBooks(instruments: number[], onEvent: (event: BookEvent) => void, ...extraArguments: never[]): Stream {
    checkNoExtraArguments("watchBooks", extraArguments);
    checkMarketQuery({ instruments });
    checkRange("the length of instruments", instruments.length, 1, MAX_STREAM_INSTRUMENTS);
    const sorted = [...new Set(instruments.map(Number))].sort((left, right) => left - right);
    return new BookWatcher(this.#session, sorted, onEvent).stream;
  }

  /** The result's settled batch is not above the last certified cut. */
  async #readProgress(ownCut = false): Promise<Progress> {
    const { view } = this.#session;
    const request = { case: "getProgress", value: { certificate: true, ownCut } } as const;
    const progress = await runQuery(this.#session, request, "progress");
    await this.#session.stopOnContradiction(view.observeProgress(progress, false, true));
    const settledBatch = minBatch(progress.settledBatch, view.certifiedBatch);
    view.advanceSettled(settledBatch);
    return { ...progress, settledBatch };
  }

  /** Resolves once `isReached` accepts the gateway's progress. The settlement stream skips batches. */
  async #pollProgress(isReached: (progress: Progress, queriedAtMs: number) => boolean, ownCut = false): Promise<void> {
    for (;;) {
      const queriedAtMs = performance.now();
      if (isReached(await this.#readProgress(ownCut), queriedAtMs)) {
        return;
      }
      const intervalMs = Math.min(this.#session.view.parameters.batch_interval_ms, MAX_POLL_INTERVAL_MS);
      await new Promise((resolve) => setTimeout(resolve, intervalMs));
    }
  }

  /**
   * Returns `lastBatch` once it has settled, or a lower settled batch that no batch before the call exceeds. A gateway
   * ends a range at its own last batch, so one that is behind would otherwise omit settled records.
   */
  async #limitToSettled(lastBatch: bigint): Promise<bigint> {
    if (lastBatch >= UNREACHABLE_BATCH) {
      return 0n;
    }
    const { view } = this.#session;
    const bound = new CutBound();
    const timeoutMs = CATCH_UP_TIMEOUT_MS + CATCH_UP_BATCHES * view.parameters.batch_interval_ms;
    if (lastBatch > view.settledBatch) {
      await this.#pollProgress(({ settledBatch, ownCut }, queriedAtMs) => {
        const cutBatch = ownCut ? bound.observeOwnCut(ownCut, queriedAtMs) : bound.observeCut(view.header);
        const isCurrent = settledBatch >= minBatch(lastBatch, cutBatch ?? lastBatch);
        if (!isCurrent && bound.isOverdue(settledBatch, timeoutMs)) {
          throw createUnavailableError(
            `lastBatch is ${lastBatch}, but the gateway is at batch ${settledBatch}, and in ${Math.round(bound.elapsedMs)} ms has settled no batch that is known to be cut after the call; retry, or read up to that batch; a gateway of release 0.4.0 also needs this machine's clock to be less than ${MAX_CLOCK_LEAD_MS / 1000} s ahead`,
          );
        }
        return isCurrent;
      }, true);
    }
    return minBatch(lastBatch, view.settledBatch);
  }

  #getTrading() {
    if (!this.#trading) {
      throw new Error("this method needs the trader option of Client.connect");
    }
    return this.#trading;
  }
}
