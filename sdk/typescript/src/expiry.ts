/**
 * Confirms that envelopes have expired. No certificate shows that an outcome is absent, and one gateway can forward
 * an escrowed envelope and hide its outcome. So two gateways must deny it, or one and the ledger nodes, whose signed
 * lists that gateway relays. A client's only gateway is trusted for this as for any read, unless the client verifies
 * settlements. A gateway that is revoked or pending is no witness, so a client without another needs the ledger nodes.
 */

import { type BackoffPolicy, drawRetryDelayMs } from "./backoff.js";
import { maxBatch, minBatch } from "./chain-view.js";
import { createUnavailableError } from "./errors.js";
import { RecordKind } from "./generated/kiwara/v1/queries_pb.js";
import type { Outcome } from "./generated/kiwara/v1/records_pb.js";
import { type EnvelopeLocation, matchesOutcome } from "./handle.js";
import type { Link } from "./link.js";
import { verifyOutcomeLists } from "./outcome-list.js";
import { RECORD_FEATURES } from "./requests.js";
import type { Session } from "./session.js";

/** The wait for a second gateway, after which the ledger nodes replace it. Gateways cache outcomes, so they are cheaper. */
const LEDGER_WITNESS_DELAY_MS = 2000;
/** Outlasts a restart or a partition. */
const CONFIRMATION_TIMEOUT_MS = 300_000;
const PAGE_TIMEOUT_MS = 10_000;
/** Queries fail most in the overload that made their envelopes expire. */
const RETRY_BACKOFF: BackoffPolicy = { initialMs: 200, maxMs: 2000 };
/** A gateway has little time for the outcome lists of all its clients. */
const OUTCOME_LIST_BACKOFF: BackoffPolicy = { initialMs: 200, maxMs: 30_000 };

export type FoundOutcomes<Location> = Map<Location, { batch: bigint; outcome: Outcome }>;

/**
 * Searches the gateways for the outcomes of `locations`, whose expiry batches have settled. `firstWitness` is a gateway
 * that has denied them already. Those that are not `found` have expired, unless there is an `error`.
 */
export async function confirmExpiries<Location extends EnvelopeLocation>(
  session: Session,
  locations: Location[],
  firstWitness?: number,
): Promise<{ found: FoundOutcomes<Location>; error?: Error }> {
  const found: FoundOutcomes<Location> = new Map();
  const deniers = new Set(firstWitness === undefined ? [] : [firstWitness]);
  const { failover } = session;
  let deadlineMs = performance.now() + CONFIRMATION_TIMEOUT_MS;
  let ledgerWitnessAtMs = performance.now() + (failover.gateways.hasSecondGateway ? LEDGER_WITNESS_DELAY_MS : 0);
  let retryCount = 0;
  let ledgerRetryCount = 0;
  const releaseSecondLink = failover.retainSecondLink();
  try {
    while (found.size < locations.length) {
      // A revocation can be adopted during any wait, and voids that gateway's denial.
      const { witnesses } = failover.gateways.deriveRoles();
      const unasked = witnesses.filter((index) => !deniers.has(index));
      const requiredCount = witnesses.length > 1 || session.verifiesSettlements ? 2 : 1;
      if (witnesses.length - unasked.length >= requiredCount) {
        break;
      }
      session.throwIfStopped();
      if (performance.now() >= deadlineMs) {
        throw createUnavailableError(
          "no second gateway has confirmed that the envelope expired, or the only one has not answered",
        );
      }
      if (witnesses.length > 1) {
        failover.dialRequiredLink();
      }
      const link = [failover.standby, failover.primary].find(
        (link) => link && unasked.includes(link.endpoint.index ?? 0),
      );
      const missing = locations.filter((location) => !found.has(location));
      if (!link && performance.now() >= ledgerWitnessAtMs) {
        const answer = await searchOutcomeLists(session, missing);
        if (answer === "absent") {
          break;
        }
        if (answer === "listed" && unasked.length === 0) {
          throw createUnavailableError(
            "the ledger nodes list an outcome with the envelope's nonce, and the only gateway does not return it",
          );
        }
        ledgerWitnessAtMs = performance.now() + drawRetryDelayMs(OUTCOME_LIST_BACKOFF, ledgerRetryCount);
        ledgerRetryCount++;
      }
      if (link && (await searchOutcomes(link, locations, found))) {
        deniers.add(link.endpoint.index ?? 0);
        deadlineMs = performance.now() + CONFIRMATION_TIMEOUT_MS;
      } else {
        await new Promise((resolve) => setTimeout(resolve, drawRetryDelayMs(RETRY_BACKOFF, retryCount)));
        retryCount++;
      }
    }
    return { found };
  } catch (error) {
    return { found, error: error as Error };
  } finally {
    releaseSecondLink();
  }
}

/** Adds to `found`, and returns whether `link` has answered for every batch that can hold an outcome. */
async function searchOutcomes<Location extends EnvelopeLocation>(
  link: Link,
  locations: Location[],
  found: FoundOutcomes<Location>,
): Promise<boolean> {
  const locationsByNonce = new Map(locations.map((location) => [location.nonce, location]));
  const value = {
    trader: locations[0]?.trader,
    firstBatch: locations.map(({ firstBatch }) => firstBatch).reduce(minBatch),
    lastBatch: locations.map(({ expiryBatch }) => expiryBatch).reduce(maxBatch),
    kinds: [RecordKind.OUTCOME],
    lastRecordKind: RECORD_FEATURES.lastRecordKind,
  };
  for (;;) {
    link.sendProbe(); // An idle standby that has become silent is replaced only after an unanswered probe.
    const reply = await link.runQuery({ case: "getHistory", value }, PAGE_TIMEOUT_MS);
    if (reply?.case !== "history") {
      return false;
    }
    for (const { batch, traders } of reply.value.batches) {
      for (const { record } of traders.find(({ trader }) => trader === value.trader)?.records ?? []) {
        const location = record.case === "outcome" ? locationsByNonce.get(record.value.nonce) : undefined;
        if (location && record.case === "outcome" && matchesOutcome(location, record.value)) {
          found.set(location, { batch, outcome: record.value });
        }
      }
    }
    const { nextBatch } = reply.value;
    if (reply.value.batch < value.lastBatch || nextBatch <= value.firstBatch || nextBatch > value.lastBatch) {
      return reply.value.batch >= value.lastBatch && reply.value.nextBatch === 0n;
    }
    value.firstBatch = reply.value.nextBatch;
  }
}

/** Returns whether the ledger nodes' lists, read through the primary, have any of the nonces of `locations`. */
async function searchOutcomeLists(
  { primary, view }: Session,
  locations: EnvelopeLocation[],
): Promise<"absent" | "listed" | "failed"> {
  const nonces = new Set(locations.map(({ nonce }) => nonce));
  const value = {
    trader: locations[0]?.trader ?? 0,
    firstBatch: maxBatch(locations.map(({ firstBatch }) => firstBatch).reduce(minBatch), 1n),
    lastBatch: locations.map(({ expiryBatch }) => expiryBatch).reduce(maxBatch),
    signedOutcomes: true,
  };
  while (value.firstBatch <= value.lastBatch) {
    const reply = await primary?.runQuery({ case: "getHistory", value }, PAGE_TIMEOUT_MS);
    const lists = reply?.case === "history" ? reply.value.outcomeLists : [];
    // An invalid list may be from a node whose key has just been replaced, so it counts as a failed query.
    const page = await verifyOutcomeLists(view.network, view.certifiedBatch, value, lists).catch(() => undefined);
    if (!page) {
      return "failed";
    }
    if (page.nonces.some((nonce) => nonces.has(nonce))) {
      return "listed";
    }
    value.firstBatch = page.lastBatch + 1n;
  }
  return "absent";
}
