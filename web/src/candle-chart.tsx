import type { Instrument } from "@kiwara/sdk";
import { type Candle, SHOWN_CANDLES } from "./candles.js";
import { fitAxis, HEIGHT, PLOT, ValueGrid, WIDTH } from "./chart.js";

const VOLUME_HEIGHT = 40;
const VOLUME_GAP = 14;
const SLOT_WIDTH = (PLOT.right - PLOT.left) / SHOWN_CANDLES;
const BODY_WIDTH = 0.7 * SLOT_WIDTH;
/** The distance between two labelled candles. */
const LABEL_SPACING = 8;

const timeFormat = new Intl.DateTimeFormat(undefined, { timeStyle: "medium", hourCycle: "h23" });
const dateFormat = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "medium", hourCycle: "h23" });

/** Draws at least one candle, with its volume below. Periods without a trade take no space. */
export function CandleChart({ instrument, candles }: { instrument: Instrument; candles: Candle[] }) {
  const { price, quantity } = instrument;
  const priceAxis = fitAxis(
    candles.flatMap(({ high, low }) => [Number(high), Number(low)]),
    PLOT.bottom - VOLUME_HEIGHT - VOLUME_GAP,
    PLOT.top,
  );
  const maxVolume = candles.reduce((maximum, { volume }) => (volume > maximum ? volume : maximum), 0n);
  const toPixel = (ticks: bigint) => priceAxis.toPixel(Number(ticks));
  return (
    <svg class="chart" viewBox={`0 0 ${WIDTH} ${HEIGHT}`} role="img" aria-label="Candles and volumes">
      <ValueGrid axis={priceAxis} format={(ticks) => price.format(ticks)} />
      <text x={PLOT.left - 6} y={PLOT.bottom - VOLUME_HEIGHT + 8} text-anchor="end">
        {quantity.format(maxVolume)}
      </text>
      <text x={PLOT.left - 6} y={PLOT.bottom} text-anchor="end">
        Vol.
      </text>
      {candles.map(({ startMs, open, high, low, close, volume }, index) => {
        const barHeight = (VOLUME_HEIGHT * Number(volume)) / Number(maxVolume);
        const bar = { x: -BODY_WIDTH / 2, width: BODY_WIDTH };
        const prices = Object.entries({ open, high, low, close }).map(
          ([name, ticks]) => `${name} ${price.format(ticks)}`,
        );
        return (
          <g
            key={startMs}
            class={`candle ${close < open ? "negative" : "positive"}`}
            transform={`translate(${PLOT.left + (index + 0.5) * SLOT_WIDTH} 0)`}
          >
            <title>{`${dateFormat.format(startMs)}: ${prices.join(", ")}, volume ${quantity.format(volume)}`}</title>
            <line y1={toPixel(high)} y2={toPixel(low)} />
            <rect
              {...bar}
              y={Math.min(toPixel(open), toPixel(close))}
              height={Math.max(Math.abs(toPixel(open) - toPixel(close)), 1)}
            />
            <rect {...bar} class="volume" y={PLOT.bottom - barHeight} height={barHeight} />
            {index % LABEL_SPACING === 0 && (
              <text y={HEIGHT - 4} text-anchor="middle">
                {timeFormat.format(startMs)}
              </text>
            )}
          </g>
        );
      })}
    </svg>
  );
}
