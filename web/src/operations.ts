import { type Client, EnvelopeError, type Operation, type Resolution } from "@kiwara/sdk";
import { explainRejection, isUnknownStatus } from "./explanations.js";
import { retryQuery } from "./polling.js";

/** Resolves an unknown status, so that the operation ends with a definite outcome once the gateway answers. */
export async function executeOperation(client: Client, operation: Operation): Promise<void> {
  let failure: unknown = await client.execute(operation).then(
    () => undefined,
    (error) => error,
  );
  while (isUnknownStatus(failure)) {
    const { handle } = failure;
    failure = await retryQuery(() => client.resolve(handle)).then(describeFailure, (error) => error);
  }
  if (failure) {
    throw failure;
  }
}

function describeFailure({ state, status, batch, codes }: Resolution): Error | undefined {
  if (status !== "applied") {
    return new EnvelopeError(status, batch);
  }
  return state === "rejected" && codes[0] !== undefined ? new Error(explainRejection(codes[0])) : undefined;
}
