import type { Book, BookLevel, Client, Instrument } from "@kiwara/sdk";
import { useEffect, useState } from "preact/hooks";
import { RETRY_INTERVAL_MS } from "./polling.js";
import { ErrorMessage, Panel } from "./widgets.js";

const MAX_SHOWN_LEVELS = 200;

export interface BookView {
  book?: Book;
  error?: Error;
}

export function useBook(client: Client, instrumentId: number): BookView {
  const [view, setView] = useState<BookView>({});
  const [attempt, setAttempt] = useState(0);
  useEffect(() => {
    let timer: ReturnType<typeof setTimeout> | undefined;
    const stream = client.watchBooks([instrumentId], ({ books }) => setView({ book: books[0] }));
    stream.closed.catch((error) => {
      setView({ error });
      timer = setTimeout(() => setAttempt(attempt + 1), RETRY_INTERVAL_MS);
    });
    return () => {
      clearTimeout(timer);
      stream.close();
    };
  }, [client, instrumentId, attempt]);
  return !view.book || view.book.instrument === instrumentId ? view : {};
}

export function BookPanel({ instrument, book, error }: BookView & { instrument: Instrument }) {
  const shownLevels = book ? [...book.bids.slice(0, MAX_SHOWN_LEVELS), ...book.asks.slice(0, MAX_SHOWN_LEVELS)] : [];
  const maxQuantity = Math.max(...shownLevels.map(({ quantity }) => Number(quantity)));
  return (
    <Panel title="Order book" detail={book && `After batch ${book.batch}`}>
      <ErrorMessage error={error} />
      <div class="book">
        {book && (
          <>
            <Levels name="Bid" instrument={instrument} levels={book.bids} maxQuantity={maxQuantity} />
            <Levels name="Ask" instrument={instrument} levels={book.asks} maxQuantity={maxQuantity} />
          </>
        )}
      </div>
    </Panel>
  );
}

interface LevelsProps {
  name: "Bid" | "Ask";
  instrument: Instrument;
  levels: readonly BookLevel[];
  /** Fills a row's bar. */
  maxQuantity: number;
}

function Levels({ name, instrument, levels, maxQuantity }: LevelsProps) {
  const hiddenCount = levels.length - MAX_SHOWN_LEVELS;
  return (
    <table aria-label={`${name}s`} class={name === "Bid" ? "positive" : "negative"}>
      <thead>
        <tr>
          <th>{name}</th>
          <th>Open</th>
        </tr>
      </thead>
      <tbody>
        {levels.slice(0, MAX_SHOWN_LEVELS).map(({ price, quantity }) => (
          <tr key={`${price}`} style={{ "--share": `${(100 * Number(quantity)) / maxQuantity}%` }}>
            <td>{instrument.price.format(price)}</td>
            <td>{instrument.quantity.format(quantity)}</td>
          </tr>
        ))}
      </tbody>
      {(levels.length === 0 || hiddenCount > 0) && (
        <caption class="muted">{hiddenCount > 0 ? `${hiddenCount} further levels` : "None"}</caption>
      )}
    </table>
  );
}
