import { type Client, EnvelopeError, type Instrument, Side, TimeInForce } from "@kiwara/sdk";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { useClickGuard } from "./click-guard.js";
import { checkInput } from "./inputs.js";
import { useOrderProgress } from "./order-progress.js";
import { ErrorMessage, Panel } from "./widgets.js";

const DEFAULT_LOTS = 10;

interface FormProps {
  client: Client;
  account: number;
  instrument: Instrument;
}

export function TicketPanel({
  networkId,
  stopReason,
  ...props
}: FormProps & { networkId: string; stopReason?: string }) {
  const progress = useOrderProgress(props.client, `pending-order-${networkId}`);
  return (
    <Panel title="Order ticket" detail={props.instrument.symbol}>
      <TicketForm {...props} progress={progress} />
      <div class="progress" role="status">
        <ol>
          {progress.steps.map((step) => (
            <li key={step}>{step}</li>
          ))}
        </ol>
        {progress.isPending && stopReason && (
          <p class="warning">The order waits, and can still execute. {stopReason}</p>
        )}
        <ErrorMessage error={progress.error} />
        {progress.error instanceof EnvelopeError && stopReason && <p class="warning">{stopReason}</p>}
      </div>
    </Panel>
  );
}

function TicketForm({
  client,
  account,
  instrument,
  progress,
}: FormProps & { progress: ReturnType<typeof useOrderProgress> }) {
  const [quantity, setQuantity] = useState("");
  const [price, setPrice] = useState("");
  const [timeInForce, setTimeInForce] = useState(TimeInForce.GOOD_TILL_CANCELLED);
  const [enterSide, setEnterSide] = useState(Side.BUY);
  const guardClick = useClickGuard(progress.isPending);
  // A last price that arrived after the user entered the field would be joined with what they type.
  const canSuggestPrice = useRef(true);
  // The quantity and the price belong to one instrument, and are reset before a key press can send them to another.
  useLayoutEffect(() => {
    let isSelected = true;
    setQuantity(instrument.quantity.format(DEFAULT_LOTS));
    setPrice("");
    canSuggestPrice.current = true;
    client.getMarket(instrument.id).then(
      ({ data }) =>
        isSelected &&
        canSuggestPrice.current &&
        data?.price &&
        setPrice((typed) => typed || instrument.price.format(data.price)),
      () => {}, // The market panel reports the same failure.
    );
    return () => {
      isSelected = false;
    };
  }, [client, instrument.id]);
  // Enter clicks the form's submit button, unless it is disabled.
  const getButtonProperties = (side: Side) => ({
    type: side === enterSide ? ("submit" as const) : ("button" as const),
    ...guardClick(() => {
      setEnterSide(side);
      progress.placeOrder(() => ({
        account,
        instrument: instrument.id,
        side,
        quantity: checkInput(instrument, "quantity", quantity),
        price: checkInput(instrument, "price", price),
        timeInForce,
      }));
    }),
  });
  return (
    <form
      onSubmit={(event) => event.preventDefault()}
      onKeyDown={(event) => event.key === "Enter" && event.repeat && event.preventDefault()}
    >
      <label>
        Quantity
        <input inputMode="decimal" value={quantity} onInput={(event) => setQuantity(event.currentTarget.value)} />
      </label>
      <label>
        Limit price
        <input
          inputMode="decimal"
          value={price}
          onFocus={() => (canSuggestPrice.current = false)}
          onInput={(event) => setPrice(event.currentTarget.value)}
        />
      </label>
      <label>
        Time in force
        <select value={timeInForce} onChange={(event) => setTimeInForce(Number(event.currentTarget.value))}>
          <option value={TimeInForce.GOOD_TILL_CANCELLED}>Good till cancelled</option>
          <option value={TimeInForce.ONE_BATCH}>One batch</option>
        </select>
      </label>
      <label>
        Enter sends
        <select value={enterSide} onChange={(event) => setEnterSide(Number(event.currentTarget.value))}>
          <option value={Side.BUY}>Buy</option>
          <option value={Side.SELL}>Sell</option>
        </select>
      </label>
      <button class="submit positive" {...getButtonProperties(Side.BUY)}>
        Buy
      </button>
      <button class="submit negative" {...getButtonProperties(Side.SELL)}>
        Sell
      </button>
    </form>
  );
}
