/** The endpoints that `kiwara demo` adds to the console's origin. */

/** The labels of the states that a demo's matcher can be put in. */
export const MATCHER_STATES = {
  running: "Honest",
  killed: "Killed",
  equivocate: "Lies: equivocates",
  "wrong-result": "Lies: wrong results",
  withhold: "Lies: withholds",
  censor: "Lies: censors",
};

export type MatcherState = keyof typeof MATCHER_STATES;

export interface DemoState {
  /** The index of the gateway behind the console's origin. */
  gateway: number;
  trader: { id: number; account: number; seed: string };
  matchers: MatcherState[];
}

/** Returns undefined if the console is served by an ordinary gateway. */
export async function fetchDemoState(): Promise<DemoState | undefined> {
  const response = await fetch("/demo/state");
  return response.status === 404 ? undefined : readState(response);
}

export async function putMatcherState(matcher: number, state: MatcherState): Promise<DemoState> {
  const headers = { "Content-Type": "application/json" };
  return readState(
    await fetch(`/demo/matchers/${matcher}`, { method: "PUT", headers, body: JSON.stringify({ state }) }),
  );
}

async function readState(response: Response): Promise<DemoState> {
  if (!response.ok) {
    throw new Error(`${response.url} returned ${response.status}: ${await response.text()}`);
  }
  return response.json();
}
