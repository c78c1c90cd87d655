/**
 * Nodes that are all restored from backups settle the later batch numbers again, each with a later time. A client keeps
 * one certified batch and time, and stops on a certificate that contradicts them: that of an earlier batch with a later
 * time, or that of the same batch with another time, which a gateway sends in answer to the first probe of a connection.
 */

import { createUnavailableError, GatewayError } from "./errors.js";
import { ErrorCode, type Error as ErrorMessage } from "./generated/kiwara/v1/gateway_pb.js";
import type { Network } from "./network.js";
import { readVerifiedResult } from "./proof.js";

/** The batch and the time of a verified cut or result certificate. */
export interface SeenCut {
  batch: bigint;
  /** Unix milliseconds. */
  timeMs: bigint;
}

/** Stops a client. Only a verified certificate causes it, so that no gateway can. */
export class ContradictionError extends GatewayError {
  constructor(seen: SeenCut, certified: SeenCut) {
    const formatTime = ({ timeMs }: SeenCut) => new Date(Number(timeMs)).toISOString();
    const message =
      `batch ${seen.batch} was lost: this client has seen it cut at ${formatTime(seen)}, but the network has cut ` +
      `batch ${certified.batch} at ${formatTime(certified)}, so its nodes were restored from backups`;
    super({ code: ErrorCode.BATCH_LOST, message });
  }
}

/** Relies on batch times that never decrease. */
export function isContradicted(seen: SeenCut | undefined, cut: SeenCut): seen is SeenCut {
  return seen !== undefined && cut.batch < seen.batch && cut.timeMs > seen.timeMs;
}

/** Returns the reason why a gateway that was sent `seen` has closed with `failure`. */
export async function classifyFailure(
  network: Network,
  seen: SeenCut | undefined,
  failure: ErrorMessage,
): Promise<GatewayError> {
  if (failure.certificate.length === 0) {
    return new GatewayError(failure);
  }
  const certified = await readVerifiedResult(network, failure.certificate).catch(() => undefined);
  if (!seen || certified?.batch !== seen.batch || certified.timeMs === seen.timeMs) {
    return createUnavailableError(`gateway has no valid certificate for its claim: ${failure.message}`);
  }
  return new ContradictionError(seen, certified);
}
