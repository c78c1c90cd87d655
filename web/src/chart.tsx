export const WIDTH = 480;
export const HEIGHT = 240;
export const PLOT = { left: 52, right: WIDTH - 20, top: 10, bottom: HEIGHT - 22 };
const MAX_TICK_INTERVALS = 6;

/** Both coordinates are integers: ticks or lots. */
export type Point = [x: number, y: number];

export interface Series {
  /** CSS classes. */
  style: string;
  points: Point[];
}

interface ChartProps {
  label: string;
  /** Together they have at least one point. */
  series: Series[];
  marker: Point;
  formatX(value: number): string;
  formatY(value: number): string;
}

/** A line chart whose axes fit its series. */
export function Chart({ label, series, marker, formatX, formatY }: ChartProps) {
  const allPoints = series.flatMap(({ points }) => points);
  const xAxis = fitAxis(
    allPoints.map(([x]) => x),
    PLOT.left,
    PLOT.right,
  );
  const yAxis = fitAxis(
    allPoints.map(([, y]) => y),
    PLOT.bottom,
    PLOT.top,
  );
  const formatPath = (points: Point[]) =>
    `M${points.map(([x, y]) => `${xAxis.toPixel(x)},${yAxis.toPixel(y)}`).join("L")}`;
  return (
    <svg class="chart" viewBox={`0 0 ${WIDTH} ${HEIGHT}`} role="img" aria-label={label}>
      <ValueGrid axis={yAxis} format={formatY} />
      {xAxis.ticks.map((tick) => (
        <text key={tick} x={xAxis.toPixel(tick)} y={HEIGHT - 4} text-anchor="middle">
          {formatX(tick)}
        </text>
      ))}
      {series.map(({ style, points }) => (
        <path key={style} class={style} d={formatPath(points)} />
      ))}
      <circle cx={xAxis.toPixel(marker[0])} cy={yAxis.toPixel(marker[1])} r={4} />
    </svg>
  );
}

/** The horizontal lines of a chart, with their labels. */
export function ValueGrid({ axis, format }: { axis: ReturnType<typeof fitAxis>; format(value: number): string }) {
  return (
    <>
      {axis.ticks.map((tick) => (
        <g key={tick} transform={`translate(0 ${axis.toPixel(tick)})`}>
          <line x1={PLOT.left} x2={PLOT.right} />
          <text x={PLOT.left - 6} y={4} text-anchor="end">
            {format(tick)}
          </text>
        </g>
      ))}
    </>
  );
}

/** Maps the range of `values` to pixels, with ticks at multiples of 1, 2 or 5 times a power of ten. */
export function fitAxis(values: number[], firstPixel: number, lastPixel: number) {
  const minimum = Math.min(...values);
  const span = Math.max(Math.max(...values) - minimum, 1);
  const magnitude = 10 ** Math.max(Math.floor(Math.log10(span / MAX_TICK_INTERVALS)), 0);
  const step = magnitude * ([1, 2, 5].find((factor) => span <= factor * magnitude * MAX_TICK_INTERVALS) ?? 10);
  const candidates = Array.from(
    { length: MAX_TICK_INTERVALS + 1 },
    (_, index) => (Math.ceil(minimum / step) + index) * step,
  );
  return {
    ticks: candidates.filter((tick) => tick <= minimum + span),
    toPixel: (value: number) => firstPixel + ((value - minimum) / span) * (lastPixel - firstPixel),
  };
}
