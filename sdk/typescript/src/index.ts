export { type Acknowledgment, verifyAcknowledgment } from "./acknowledgment.js";
export type { Book, BookEvent, BookLevel } from "./book.js";
export type { Integer } from "./bytes.js";
export { isCallExpiry } from "./call-order.js";
export type { Asset, Catalog, Instrument } from "./catalog.js";
export { Client } from "./client.js";
export type { Scale } from "./decimal.js";
export type { GatewayOption } from "./endpoints.js";
export type { Signer } from "./key.js";
export { EnvelopeError, type FailureStatus, GatewayError, OperationError } from "./errors.js";
export { ErrorCode } from "./generated/kiwara/v1/gateway_pb.js";
export type {
  Balance,
  Balances,
  BatchStatus,
  Depth,
  IndicativePrice,
  Market,
  NetworkStatus,
  OpenOrder,
  OpenOrders,
  OrderStatus,
  Roles,
  Trader,
  Trades,
  TraderList,
} from "./generated/kiwara/v1/queries_pb.js";
export { OrderState, RecordKind } from "./generated/kiwara/v1/queries_pb.js";
export type {
  CallEnd,
  AccountStatus,
  AdminAction,
  Fill,
  HolderChange,
  Level,
  Limit,
  MarketData,
  MarketPhase,
  Movement,
  Order,
  Posting,
  Record as TraderRecord,
  Session,
  SessionRequest,
  SettledBatch,
  Ticker,
  UsedOrderId,
} from "./generated/kiwara/v1/records_pb.js";
export {
  CloseReason,
  LimitKind,
  MovementKind,
  Phase,
  ResultCode,
  Role,
  SettingKind,
  Side,
  TimeInForce,
} from "./generated/kiwara/v1/records_pb.js";
export type { Resolution } from "./handle.js";
export { PrivateKey } from "./key.js";
export type { KeyScope } from "./key-scope.js";
export { countAffordableLots, getCallExpiry, type MarketOrderRequest } from "./market-order.js";
export { Network, type NetworkFile, type Recovery } from "./network.js";
export {
  type AccountFlag,
  buildAccountBlock,
  type LimitOrder,
  NEWEST_INSTRUMENT,
  type Operation,
} from "./operations.js";
export type { ClientOptions, HistoryQuery, MarketQuery, OrderRequest } from "./options.js";
export type { SeenCut } from "./seen-cut.js";
export { type Proof, verifyProof } from "./proof.js";
export { buildProposal, computeProposalId, decodeAdminOperation } from "./proposal.js";
export type { Stream } from "./stream.js";
export type { OrderResult, Result } from "./result.js";
export type { Submission } from "./submission.js";
