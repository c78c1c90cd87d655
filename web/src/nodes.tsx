import type { Network, NetworkStatus } from "@kiwara/sdk";
import { useState } from "preact/hooks";
import { fetchDemoState, MATCHER_STATES, type MatcherState, putMatcherState } from "./demo.js";
import { usePolling } from "./polling.js";
import { ErrorMessage, Panel, Table } from "./widgets.js";

interface NodesProps {
  network: Network;
  status: NetworkStatus;
  isStopped: boolean;
  /** Without a connection, `status` is old, and another network may be behind the demo's controls. */
  isConnected: boolean;
  /** In a demo, the user can kill and corrupt matchers. */
  isDemo: boolean;
}

const DEMO_INTERVAL_MS = 500;

export function NodesPanel({ network, status, isStopped, isConnected, isDemo }: NodesProps) {
  const states = usePolling(async () => (isDemo ? fetchDemoState() : undefined), DEMO_INTERVAL_MS).value?.matchers;
  const [error, setError] = useState<Error>();
  const changeState = (matcher: number, state: MatcherState) =>
    putMatcherState(matcher, state).then(() => setError(undefined), setError);
  const { matchers } = network.file;
  const maxFaulty = matchers.length - network.quorum;
  const faultyCount = states?.filter((state) => state !== "running").length ?? 0;
  return (
    <Panel title="Nodes" detail={`Any ${maxFaulty} matchers may fail or lie`}>
      <Table<number>
        label="Matchers"
        rows={[...matchers.keys()]}
        columns={{
          Matcher: (matcher) => matchers[matcher]?.name,
          State: (matcher) =>
            isConnected ? <LinkState status={status} matcher={matcher} /> : <span class="muted">unknown</span>,
          "In recent results": (matcher) => <SignerShare status={status} matcher={matcher} />,
          ...(states &&
            isConnected && {
              Behaviour: (matcher) => (
                <StateSelect key={states[matcher]} matcher={matcher} state={states[matcher]} onChange={changeState} />
              ),
            }),
        }}
      />
      <ErrorMessage error={error} />
      {faultyCount > maxFaulty && (
        <p class="warning">
          {faultyCount} matchers are faulty. Settlement is guaranteed with at most {maxFaulty}.
        </p>
      )}
      <h3>Lag of each ledger shard behind the last cut, in batches</h3>
      <ShardGrid status={status} isStopped={isStopped} />
    </Panel>
  );
}

function LinkState({ status, matcher }: { status: NetworkStatus; matcher: number }) {
  if (status.matchersConnected[matcher]) {
    const isLying = status.faultyMatchers.includes(matcher);
    return <span class={isLying ? "negative" : "positive"}>{isLying ? "lying" : "up"}</span>;
  }
  return <span class="negative">{status.suspendedMatchers.includes(matcher) ? "suspended" : "down"}</span>;
}

function SignerShare({ status, matcher }: { status: NetworkStatus; matcher: number }) {
  const certified = status.batches.filter(({ resultSigners }) => resultSigners.length > 0);
  const signedCount = certified.filter(({ resultSigners }) => resultSigners.includes(matcher)).length;
  return (
    <meter max={certified.length} value={signedCount} title={`${signedCount} of ${certified.length} certificates`} />
  );
}

function StateSelect(props: {
  matcher: number;
  state?: MatcherState;
  onChange(matcher: number, state: MatcherState): void;
}) {
  // An arrow key changes a select's value, so a choice takes effect only through the button.
  const [choice, setChoice] = useState(props.state);
  return (
    <>
      {choice && choice !== props.state && (
        <button type="button" class="compact" onClick={() => props.onChange(props.matcher, choice)}>
          Apply
        </button>
      )}{" "}
      <select
        class="compact"
        aria-label={`Behaviour of matcher ${props.matcher}`}
        value={choice}
        onChange={(event) => setChoice(event.currentTarget.value as MatcherState)}
      >
        {Object.entries(MATCHER_STATES).map(([state, label]) => (
          <option key={state} value={state} disabled={props.state === "killed" && state !== "running"}>
            {label}
          </option>
        ))}
      </select>
    </>
  );
}

function ShardGrid({ status, isStopped }: { status: NetworkStatus; isStopped: boolean }) {
  return (
    <ol class="shards" aria-label="Shard lag">
      {status.shardBatches.map((batch, shard) => {
        const lag = Math.max(Number((status.progress?.cutBatch ?? 0n) - batch), 0);
        return (
          <li
            key={shard}
            class={lag > 2 ? "negative" : isStopped ? "muted" : "positive"}
            title={`Shard ${shard} has batch ${batch}`}
          >
            {lag}
          </li>
        );
      })}
    </ol>
  );
}
