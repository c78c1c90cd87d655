/** The exchange has only limit orders, so the client prices a market order and sizes a notional buy. */

import { checkProperties } from "./arguments.js";
import { checkRange, type Integer } from "./bytes.js";
import { computeCallExpiry } from "./call-order.js";
import type { Catalog } from "./catalog.js";
import type { Market } from "./generated/kiwara/v1/queries_pb.js";
import { type Instrument, Phase, Side, TimeInForce } from "./generated/kiwara/v1/records_pb.js";
import type { LimitOrder } from "./operations.js";

const MILLION = 1_000_000n;
const DEFAULT_COLLAR_PPM = 10_000;
const MAX_COLLAR_PPM = 900_000;

/** An order at the market's price. One that exceeds the quantity within its collar trades at its worst price. */
export interface MarketOrderRequest {
  account: Integer;
  /** A symbol or an ID. */
  instrument: string | number;
  side: Side;
  /** A buy can have `notional` instead: the most to spend of the quote asset, with the fee. */
  quantity?: string;
  notional?: string;
  /** The distance to the limit in millionths of the market's price, and at most the band's width. The default is 10,000. */
  collarPpm?: number;
  clientOrderId?: bigint;
}

/** Throws a RangeError that names an invalid property. */
export function checkMarketOrderRequest(request: MarketOrderRequest): void {
  checkProperties("order", request, {
    account: true,
    instrument: true,
    side: true,
    quantity: true,
    notional: true,
    collarPpm: true,
    clientOrderId: true,
  });
  const { side, quantity, notional, collarPpm = DEFAULT_COLLAR_PPM } = request;
  checkRange("side", side, Side.BUY, Side.SELL);
  checkRange("collarPpm", collarPpm, 0, MAX_COLLAR_PPM);
  if ((quantity === undefined) === (notional === undefined)) {
    throw new RangeError(`quantity is ${quantity} and notional is ${notional}, expected exactly one of them`);
  }
  if (notional !== undefined && !isBuy(side)) {
    throw new RangeError("side is SELL, but only a buy can have a notional");
  }
}

/** Compares by value, since the range check also accepts a bigint. */
function isBuy(side: Side): boolean {
  return BigInt(side) === BigInt(Side.BUY);
}

/** Takes a request that `checkMarketOrderRequest` accepts. */
export function priceMarketOrder(
  catalog: Catalog,
  market: Market,
  request: MarketOrderRequest,
): Omit<LimitOrder, "clientOrderId"> {
  const { account, side, quantity, notional = "", collarPpm = DEFAULT_COLLAR_PPM } = request;
  const instrument = catalog.getInstrument(request.instrument);
  const price = computeCollaredLimit(market, side, collarPpm);
  const lots =
    quantity === undefined
      ? countAffordableLots(market, price, catalog.getAsset(instrument.quote).amount.parse(notional))
      : instrument.quantity.parse(quantity);
  if (lots === 0n) {
    throw new RangeError(
      `notional is ${notional}, which buys no lot at ${instrument.price.format(price)} with the fee`,
    );
  }
  const order = { account, instrument: instrument.id, side, price, quantity: lots };
  return market.listing?.phase?.phase === Phase.CALL
    ? { ...order, timeInForce: TimeInForce.GOOD_TILL_TIME, expiryMs: getCallExpiry(market) }
    : { ...order, timeInForce: TimeInForce.ONE_BATCH };
}

/**
 * Returns the `expiryMs` of an order that takes part in the auction that ends the call that `market` is in, whenever that
 * runs, and then expires. Under rules 5, the client sends a time one batch interval and 2 s after the call's end instead.
 */
export function getCallExpiry(market: Market): bigint {
  const { symbol, phase } = getListing(market);
  if (phase?.phase !== Phase.CALL || !phase.endMs) {
    const name = Phase[phase?.phase ?? Phase.CONTINUOUS];
    throw new RangeError(`the phase of ${symbol} is ${name} as of batch ${market.batch}, expected a call with an end`);
  }
  return computeCallExpiry(phase.endMs);
}

/** Returns the most lots at `price` ticks that reserve at most `notional` units, at the latest fee rate of `market`. */
export function countAffordableLots(market: Market, price: Integer, notional: Integer): bigint {
  const { feeRatePpm, tickUnits } = getListing(market);
  return (BigInt(notional) * MILLION) / (MILLION + BigInt(feeRatePpm)) / tickUnits / BigInt(price);
}

/** Adds the collar to the indicative price, the best opposite limit, the last price or the reference, and rounds inward. */
function computeCollaredLimit(market: Market, side: Side, collarPpm: number): bigint {
  const { symbol, bandPpm, priceStep } = getListing(market);
  const opposite = isBuy(side) ? market.data?.asks : market.data?.bids;
  const marketPrice = [market.indicative?.price, opposite?.[0]?.price, market.data?.price, market.band?.reference].find(
    Boolean,
  );
  if (marketPrice === undefined) {
    throw new RangeError(
      `${symbol} has no price as of batch ${market.batch}: a market order needs an opposite order, an earlier trade or a band reference`,
    );
  }
  const price = capPriceInCall(market, side, marketPrice);
  const collar = (price * BigInt(Math.min(Number(collarPpm), bandPpm || MAX_COLLAR_PPM))) / MILLION;
  return ((isBuy(side) ? price + collar : price - collar + priceStep - 1n) / priceStep) * priceStep;
}

/** In a call, one trader can show any price and cancel its orders in the last batch, so it counts only up to the band's edge. */
function capPriceInCall(market: Market, side: Side, price: bigint): bigint {
  const { bandPpm, priceStep, phase } = getListing(market);
  const reference = market.band?.reference;
  if (phase?.phase !== Phase.CALL || !bandPpm || !reference) {
    return price;
  }
  const scaledWidth = (reference * BigInt(bandPpm)) / MILLION;
  const width = scaledWidth > priceStep ? scaledWidth : priceStep;
  if (isBuy(side)) {
    return price > reference + width ? reference + width : price;
  }
  return price < reference - width ? reference - width : price;
}

function getListing({ listing, instrument }: Market): Instrument {
  if (!listing?.priceStep || !listing.tickUnits) {
    throw new RangeError(
      `the gateway sent no valid listing with instrument ${instrument}, as those of release 0.5.0 and earlier do not`,
    );
  }
  return listing;
}
