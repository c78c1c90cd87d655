/** Says what happened to an order, and what the trader can do about it. */

import {
  type Catalog,
  CloseReason,
  EnvelopeError,
  ErrorCode,
  type FailureStatus,
  GatewayError,
  OperationError,
  ResultCode,
  type LimitOrder,
  Side,
} from "@kiwara/sdk";

const REJECTIONS: Partial<Record<ResultCode, string>> = {
  [ResultCode.SELF_TRADE]: "It would trade with one of your own open orders. Cancel that order or change the price.",
  [ResultCode.INSUFFICIENT_FUNDS]: "Your available funds do not cover it. Lower the quantity or cancel open orders.",
  [ResultCode.INSTRUMENT_HALTED]: "The market is halted or closed. Send it again after trading resumes.",
  [ResultCode.INSTRUMENT_DELISTED]: "The market is delisted and accepts no orders.",
  [ResultCode.PRICE_OUTSIDE_BAND]: "Its price is too far from the market. Check it, and choose a closer one.",
  [ResultCode.INVALID_PRICE]: "Its price is not a multiple of the market's tick size. Round it.",
  [ResultCode.TRADER_SUSPENDED]: "You are suspended, or the account is blocked or frozen. Ask the administrator.",
  [ResultCode.UNKNOWN_ORDER]: "The order had already filled or closed.",
  [ResultCode.REPLACE_MISMATCH]: "Part of the order has filled meanwhile. Check what is open, and send it again.",
  [ResultCode.LIMIT_EXCEEDED]: "You have reached one of your limits. Cancel open orders or ask the administrator.",
  [ResultCode.INVALID_QUANTITY]: "The quantity is too large. Lower it.",
  [ResultCode.NOTIONAL_TOO_LARGE]: "Its value is too large. Lower the quantity or the price.",
};

const FAILURES: Record<FailureStatus, string> = {
  unrevealed: "Its reveal arrived too late, so it had no effect. Check your connection and send it again.",
  malformed: "The matchers could not open it, so it had no effect. Reload the page and send it again.",
  key_revoked: "Your key was revoked, so it had no effect.",
  over_quota: "It exceeded your quota for one batch, so it had no effect. Send it again.",
  nonce_reused: "It collided with another of your requests, so it had no effect. Send it again.",
  refused: "It could not be sent. Try again.",
  expired: "It expired before it reached a batch, so it had no effect. Send it again.",
  unknown: "Its outcome is not known yet. Check your open orders and fills before you send it again.",
};

export function describeOrder(
  catalog: Catalog,
  order: Pick<LimitOrder, "instrument" | "side" | "quantity" | "price">,
): string {
  const { symbol, quantity, price } = catalog.getInstrument(order.instrument);
  return `${order.side === Side.BUY ? "Buy" : "Sell"} ${quantity.format(order.quantity)} ${symbol} at ${price.format(order.price)}`;
}

export function explainRejection(code: ResultCode): string {
  return `Rejected. ${REJECTIONS[code] ?? `The reason is: ${formatName(ResultCode[code])}.`}`;
}

export function explainClosure(reason: CloseReason): string {
  return formatName(CloseReason[reason]);
}

export function isUnknownStatus(error: unknown): error is EnvelopeError & { handle: string } {
  return error instanceof EnvelopeError && error.status === "unknown" && error.handle !== undefined;
}

export function explainError(error: Error): string {
  if (error instanceof OperationError) {
    return explainRejection(error.code);
  }
  if (error instanceof EnvelopeError) {
    // A gateway gives no credit both in an overload and while settlement has stopped.
    if (error.cause instanceof GatewayError && error.cause.code === ErrorCode.OVERLOADED) {
      return `${FAILURES[error.status]} The exchange was not accepting new orders.`;
    }
    return FAILURES[error.status] + (error.cause instanceof Error ? ` (${error.cause.message})` : "");
  }
  return error.message;
}

function formatName(enumName = "unknown"): string {
  return enumName.toLowerCase().replaceAll("_", " ");
}
