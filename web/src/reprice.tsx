import type { Client, Order } from "@kiwara/sdk";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { describeOrder } from "./explanations.js";
import { checkInput } from "./inputs.js";
import { executeOperation } from "./operations.js";
import { ErrorMessage } from "./widgets.js";

interface RepriceProps {
  client: Client;
  /** `quantity` is the part that is still open. */
  order: Order;
  onClose(): void;
}

/** Moves an open order to another price. The exchange refuses that if a fill has changed the quantity that is shown. */
export function RepriceForm({ client, order, onClose }: RepriceProps) {
  const instrument = client.catalog.getInstrument(order.instrument);
  const [price, setPrice] = useState(instrument.price.format(order.price));
  const [isPending, setPending] = useState(false);
  const [error, setError] = useState<Error>();
  const input = useRef<HTMLInputElement>(null);
  useLayoutEffect(() => input.current?.select(), []);
  const repriceOrder = async () => {
    setError(undefined);
    setPending(true);
    try {
      const quantity = instrument.quantity.format(order.quantity);
      await executeOperation(client, {
        kind: "amendOrder",
        clientOrderId: order.clientOrderId,
        price: checkInput(instrument, "price", price),
        quantity,
        openQuantity: quantity,
      });
      onClose();
    } catch (error) {
      setError(error as Error);
      setPending(false);
    }
  };
  return (
    <form
      class="reprice"
      onSubmit={(event) => {
        event.preventDefault();
        repriceOrder();
      }}
    >
      <label>
        New price for {describeOrder(client.catalog, order)}
        <input ref={input} inputMode="decimal" value={price} onInput={(event) => setPrice(event.currentTarget.value)} />
      </label>
      <button type="submit" disabled={isPending}>
        {isPending ? "Moving…" : "Move order"}
      </button>
      <button type="button" disabled={isPending} onClick={onClose}>
        Keep price
      </button>
      <ErrorMessage error={error} />
    </form>
  );
}
