import { readCutCertificate, verifyCutCertificate } from "./acknowledgment.js";
import type { LiveAmendment } from "./amendment.js";
import { Reader } from "./bytes.js";
import type { ChainView } from "./chain-view.js";
import { verifyHistory } from "./history-confirmation.js";
import type { Network } from "./network.js";

/** Each recovery adds this to the escrow epoch. */
const RECOVERY_EPOCH_STRIDE = 1000;

/**
 * Verifies and applies a gateway's live amendments. A new recovery needs `cutCertificate`, which only a hello has.
 *
 * An amendment that lacks history confirmations is deferred with its successors, and the gateway repeats them as more
 * arrive. A recovery cannot be deferred, because a client without it would take lost batches for settled.
 */
export async function applyLiveAmendments(
  { network, certifiedBatch }: Pick<ChainView, "network" | "certifiedBatch">,
  encodedAmendments: Uint8Array[],
  cutCertificate?: Uint8Array,
  historyConfirmations: Uint8Array[] = [],
): Promise<void> {
  const amendments = encodedAmendments.map((encoded): LiveAmendment => JSON.parse(new TextDecoder().decode(encoded)));
  if (amendments.every((amendment) => network.hasAmendment(amendment))) {
    return;
  }
  const candidate = network.clone();
  let hasRecovery = false;
  /** The amendments that need `historyConfirmations`. */
  const unproven: LiveAmendment[] = [];
  for (const amendment of amendments) {
    if (!candidate.hasAmendment(amendment)) {
      await candidate.applyLiveAmendment(amendment, certifiedBatch);
      hasRecovery ||= amendment.change.kind === "recovery";
      if (needsHistoryConfirmations(candidate, amendment)) {
        unproven.push(amendment);
      }
    }
  }
  if (hasRecovery) {
    await verifyResumption(candidate, cutCertificate);
  }
  const [firstUnproven, lastUnproven] = [unproven[0], unproven.at(-1)];
  if (firstUnproven && lastUnproven) {
    try {
      await verifyHistory(candidate, network, historyConfirmations, lastUnproven.sequence);
    } catch (error) {
      if (hasRecovery) {
        throw error;
      }
      amendments.splice(amendments.indexOf(firstUnproven));
    }
  }
  for (const amendment of amendments) {
    await network.applyLiveAmendment(amendment, certifiedBatch);
  }
}

/** The operators sign the confirmations of such a change themselves if a recovery's plan adds it, and can then abandon the plan. */
function mayBelongToPlan({ kind, arguments: values }: LiveAmendment["change"]): boolean {
  const changesLedgerNode = kind === "member" && values?.node?.startsWith("ledger:") === true;
  return changesLedgerNode || ["recovery", "placement", "trader-key"].includes(kind);
}

/**
 * An amendment's own confirmations prove nothing if a plan may have added it, or if their keys are retired. Before rules 4,
 * the nodes may be of a release that sends no history confirmations. `amended` ends with the amendment.
 */
function needsHistoryConfirmations(amended: Network, { change, key_batch, confirmations }: LiveAmendment): boolean {
  const hasProof =
    !mayBelongToPlan(change) &&
    amended.countRemainingSigners(confirmations ?? [], key_batch, amended) > amended.maxFaulty;
  return !hasProof && (amended.getParameters(Infinity).rules_version ?? 1) >= 4;
}

/**
 * Rejects unless `cutCertificate` can be a cut of `recovered` after its last recovery. The signatures of a recovery do
 * not show that it ran, because operators can abandon a signed plan.
 */
async function verifyResumption(recovered: Network, cutCertificate?: Uint8Array): Promise<void> {
  if (!cutCertificate?.length) {
    throw new Error("a new recovery needs a hello with a cut_certificate");
  }
  const certificate = readCutCertificate(new Reader(cutCertificate));
  await verifyCutCertificate(recovered, certificate);
  const { batch, epoch } = certificate.header;
  const { recoveries } = recovered;
  const resumeBatch = recoveries.at(-1)?.resumeBatch ?? 0n;
  const minEpoch = RECOVERY_EPOCH_STRIDE * recoveries.length;
  if (batch < resumeBatch) {
    throw new Error(
      `a recovery resumes at batch ${resumeBatch}, but the last certified cut is ${batch}, so it may be an abandoned plan`,
    );
  }
  if (epoch && epoch < minEpoch) {
    throw new Error(
      `cut ${batch} has escrow epoch ${epoch}, expected at least ${minEpoch} after the recovery at batch ${resumeBatch}, so that is an abandoned plan`,
    );
  }
}
