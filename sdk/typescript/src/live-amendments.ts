import { readCutCertificate, verifyCutCertificate } from "./acknowledgment.js";
import type { LiveAmendment } from "./amendment.js";
import { Reader } from "./bytes.js";
import type { ChainView } from "./chain-view.js";
import type { Network } from "./network.js";

/** Each recovery adds this to the escrow epoch. */
const RECOVERY_EPOCH_STRIDE = 1000;

/** Verifies and applies a gateway's live amendments. A new recovery needs `cutCertificate`, which only a hello has. */
export async function applyLiveAmendments(
  { network, certifiedBatch }: Pick<ChainView, "network" | "certifiedBatch">,
  encodedAmendments: Uint8Array[],
  cutCertificate?: Uint8Array,
): Promise<void> {
  const amendments = encodedAmendments.map((encoded): LiveAmendment => JSON.parse(new TextDecoder().decode(encoded)));
  const applyTo = async (target: Network) => {
    for (const amendment of amendments) {
      await target.applyLiveAmendment(amendment, certifiedBatch);
    }
  };
  if (amendments.some((amendment) => amendment.change.kind === "recovery" && !network.hasAmendment(amendment))) {
    const recovered = network.clone();
    await applyTo(recovered);
    await verifyResumption(recovered, cutCertificate);
  }
  await applyTo(network);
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
