import { Scale } from "./decimal.js";
import type { Catalog as CatalogMessage } from "./generated/kiwara/v1/queries_pb.js";
import type * as records from "./generated/kiwara/v1/records_pb.js";

export interface Asset extends records.Asset {
  /** Converts between decimal amounts and units. */
  amount: Scale;
}

export interface Instrument extends records.Instrument {
  /** Converts between ticks and decimal prices, in the quote asset for one whole base asset. */
  price: Scale;
  /** Converts between lots and decimal amounts of the base asset. */
  quantity: Scale;
}

/** The assets and instruments as of `batch`. Both lists are indexed by ID. */
export class Catalog {
  readonly batch: bigint;
  readonly assets: Asset[];
  readonly instruments: Instrument[];

  constructor(message: CatalogMessage) {
    this.batch = message.batch;
    this.assets = message.assets.map((asset) => ({
      ...asset,
      amount: new Scale("amount", `unit of ${asset.symbol}`, 1n, 10n ** BigInt(asset.decimals)),
    }));
    this.instruments = message.instruments.map((instrument) => {
      const { symbol, lotUnits, tickUnits } = instrument;
      const unitsPerBase = this.getAsset(instrument.base).amount.denominator;
      const unitsPerQuote = this.getAsset(instrument.quote).amount.denominator;
      return {
        ...instrument,
        price: new Scale("price", `tick size of ${symbol}`, tickUnits * unitsPerBase, lotUnits * unitsPerQuote),
        quantity: new Scale("quantity", `lot size of ${symbol}`, lotUnits, unitsPerBase),
      };
    });
  }

  getAsset(idOrSymbol: number | string): Asset {
    return this.#getEntry("asset", this.assets, idOrSymbol);
  }

  getInstrument(idOrSymbol: number | string): Instrument {
    return this.#getEntry("instrument", this.instruments, idOrSymbol);
  }

  #getEntry<Entry extends { symbol: string }>(kind: string, entries: Entry[], key: number | string): Entry {
    const entry = typeof key === "number" ? entries[key] : entries.find(({ symbol }) => symbol === key);
    if (!entry) {
      throw new RangeError(`${kind} ${JSON.stringify(key)} does not exist as of batch ${this.batch}`);
    }
    return entry;
  }
}
