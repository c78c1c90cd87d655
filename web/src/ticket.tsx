import { type Client, type Instrument, type OrderRequest, Side, TimeInForce } from "@kiwara/sdk";
import { useEffect, useState } from "preact/hooks";
import { useClickGuard } from "./click-guard.js";
import { ErrorMessage, Panel } from "./widgets.js";

export function TicketPanel({
  client,
  account,
  instrument,
}: {
  client: Client;
  account: number;
  instrument: Instrument;
}) {
  const [quantity, setQuantity] = useState(instrument.quantity.format(10));
  const [price, setPrice] = useState("");
  const [timeInForce, setTimeInForce] = useState(TimeInForce.GOOD_TILL_CANCELLED);
  const [steps, setSteps] = useState<string[]>([]);
  const [error, setError] = useState<Error>();
  const [isPending, setPending] = useState(false);
  const guardClick = useClickGuard(isPending);
  useEffect(() => {
    client.getMarket(instrument.id).then(({ data }) => {
      setPrice((typed) => (typed || !data?.price ? typed : instrument.price.format(data.price)));
    }, setError);
  }, [client, instrument.id]);

  const submitTicket = async (side: Side) => {
    setSteps([]);
    setError(undefined);
    setPending(true);
    const request = {
      account,
      instrument: instrument.id,
      side,
      quantity: quantity.trim(),
      price: price.trim(),
      timeInForce,
    };
    await placeOrder(client, request, (step) => setSteps((previous) => [...previous, step])).catch(setError);
    setPending(false);
  };
  return (
    <Panel title="Order ticket" detail={instrument.symbol}>
      <form onSubmit={(event) => event.preventDefault()}>
        <label>
          Quantity
          <input inputMode="decimal" value={quantity} onInput={(event) => setQuantity(event.currentTarget.value)} />
        </label>
        <label>
          Limit price
          <input inputMode="decimal" value={price} onInput={(event) => setPrice(event.currentTarget.value)} />
        </label>
        <label class="wide">
          Time in force
          <select value={timeInForce} onChange={(event) => setTimeInForce(Number(event.currentTarget.value))}>
            <option value={TimeInForce.GOOD_TILL_CANCELLED}>Good till cancelled</option>
            <option value={TimeInForce.ONE_BATCH}>One batch</option>
          </select>
        </label>
        <button type="button" class="submit positive" {...guardClick(() => submitTicket(Side.BUY))}>
          Buy
        </button>
        <button type="button" class="submit negative" {...guardClick(() => submitTicket(Side.SELL))}>
          Sell
        </button>
      </form>
      <div class="progress" role="status">
        <ol>
          {steps.map((step) => (
            <li key={step}>{step}</li>
          ))}
        </ol>
        <ErrorMessage error={error} />
      </div>
    </Panel>
  );
}

async function placeOrder(client: Client, request: OrderRequest, reportStep: (step: string) => void): Promise<void> {
  const startMs = performance.now();
  const submission = client.submit({ kind: "placeOrder", order: client.buildOrder(request) });
  reportStep("Sealed and signed in this browser");
  const { batch, gateway_proof } = await submission.acknowledged;
  reportStep(`Acknowledged in batch ${batch} by ${gateway_proof.certificate.signatures.length} matchers`);
  reportStep(gateway_proof.certificate.header.epoch ? "Revealed by the matchers from escrow" : "Revealed");
  const fill = (await submission.settled).orders[0]?.fill;
  const { price, quantity } = client.catalog.getInstrument(request.instrument);
  const execution = fill ? `filled ${quantity.format(fill.quantity)} at ${price.format(fill.price)}` : "no fill";
  reportStep(`Settled after ${Math.round(performance.now() - startMs)} ms: ${execution}`);
}
