import type { ComponentChildren } from "preact";
import { useEffect, useMemo, useRef } from "preact/hooks";
import uPlot from "uplot";
import "uplot/dist/uPlot.min.css";
import { ends, type Bounds, type Value } from "./api";
import * as format from "./format";
import { tickLabel, type Interval } from "./time";

/** A null value leaves a gap. Estimated values have `bounds`, which are drawn as a band. An earlier period is dashed. */
export type Series = { name: string; values: (number | null)[]; bounds?: (Bounds | null)[]; isEarlier?: boolean };
export const MAX_SERIES = 8;

type Props = { times: number[]; series: Series[]; height: number; step?: number; onSelect?: (it: Interval) => void };

/** Around a line's point that has no neighbours, in CSS pixels. */
const LONE_BAND_WIDTH = 6;
/** Of a bucket's width. */
const BAR_WIDTH = 0.8;

/** Fills the area between a series' bounds: a box on each bar, or a ribbon along a line. */
function drawBand(plot: uPlot, bounds: (Bounds | null)[], step: number | undefined, colour: string) {
  const { ctx, bbox } = plot;
  const x = (time: number) => plot.valToPos(time, "x", true);
  const y = (value: number) => Math.min(Math.max(plot.valToPos(value, "y", true), bbox.top), bbox.top + bbox.height);
  const edges = bounds.map((it, i) => it && { x: x(plot.data[0][i]), low: y(ends(it)[0]), high: y(ends(it)[1]) });
  const band = new Path2D();
  edges.forEach((edge, i) => {
    if (!edge) return;
    const [next, height] = [edges[i + 1], edge.low - edge.high];
    if (step) {
      band.rect(edge.x, edge.high, BAR_WIDTH * (x(step) - x(0)), height);
    } else if (next) {
      band.moveTo(edge.x, edge.high);
      band.lineTo(next.x, next.high);
      band.lineTo(next.x, next.low);
      band.lineTo(edge.x, edge.low);
    } else if (!edges[i - 1]) {
      const width = LONE_BAND_WIDTH * uPlot.pxRatio;
      band.rect(edge.x - width / 2, edge.high, width, height);
    }
  });
  ctx.save();
  ctx.beginPath();
  ctx.rect(bbox.left, bbox.top, bbox.width, bbox.height);
  ctx.clip();
  ctx.globalAlpha = step ? 0.25 : 0.16;
  ctx.fillStyle = colour;
  ctx.fill(band);
  ctx.restore();
}

/** The range of the y axis. It has zero in it, and the bands of the shown series, as far as they leave the values room. */
function valueRange(min: number, max: number, shown: Series[]): [number, number] {
  let [low, high] = [min, max];
  const room = Math.max(Math.abs(min), Math.abs(max));
  for (const end of shown.flatMap((it) => it.bounds ?? []).flatMap((it) => (it ? ends(it) : []))) {
    [low, high] = [Math.max(Math.min(low, end), min - room), Math.min(Math.max(high, end), max + room)];
  }
  return [Math.min(low * 1.05, 0), Math.max(high * 1.05, 0) || 1];
}

/** Lines or, if the buckets' `step` is given, bars. */
export function TimeChart({ times, series, height, step, onSelect }: Props) {
  const host = useRef<HTMLDivElement>(null);
  const plot = useRef<uPlot | null>(null);
  // The plot outlives a render, so it reaches the present properties through this.
  const latest = useRef({ onSelect, series });
  latest.current = { onSelect, series };
  const data = useMemo<uPlot.AlignedData>(() => [times, ...series.map((it) => it.values)], [times, series]);

  useEffect(() => {
    const element = host.current!;
    const style = (name: string) => () => getComputedStyle(element).getPropertyValue(name);
    const axis = { stroke: style("--muted"), font: `12px ${style("--sans")()}`, ticks: { show: false } };
    const bars = {
      paths: uPlot.paths.bars!({ size: [BAR_WIDTH, Infinity], align: 1 }),
      width: 0,
      points: { show: false },
    };
    const earlier = {
      paths: step ? uPlot.paths.stepped!({ align: 1 }) : undefined,
      stroke: style("--text"),
      fill: undefined,
      width: 1,
      dash: [3, 3],
      points: { show: false },
    };
    const selected = (it: uPlot) => {
      const [from, to] = [0, it.select.width].map((x) => Math.round(it.posToVal(it.select.left + x, "x")));
      if (it.select.width > 4) latest.current.onSelect?.({ from, to });
      it.setSelect({ left: 0, top: 0, width: 0, height: 0 }, false);
    };
    const isShown = (it: uPlot, i: number) => it.series[i + 1]?.show;
    const drawBands = (it: uPlot) =>
      latest.current.series.forEach(({ bounds, isEarlier }, i) => {
        if (bounds && !isEarlier && isShown(it, i))
          drawBand(it, bounds, step, style(step ? "--text" : `--series-${i}`)());
      });
    const legend = (value: number | null, bounds?: Bounds | null) =>
      bounds ? `${format.number(value)} ${format.margin(value, bounds)}` : format.number(value);
    const options: uPlot.Options = {
      width: element.clientWidth,
      height,
      ms: 1,
      tzDate: (time) => uPlot.tzDate(new Date(time), "UTC"),
      cursor: { y: false, drag: { setScale: !onSelect }, points: { show: !step } },
      // The legend is not redrawn when the theme changes, so its colours are given as variables.
      legend: { markers: { stroke: (_, i) => `var(${series[i - 1].isEarlier ? "--text" : `--series-${i - 1}`})` } },
      // A band lies over its bar, but under its line.
      hooks: { setSelect: onSelect ? [selected] : [], [step ? "draw" : "drawAxes"]: [drawBands] },
      scales: {
        x: { range: (_, min, max) => [min, max + (step ?? 0)] },
        y: {
          range: (it, min, max) =>
            valueRange(
              min,
              max,
              latest.current.series.filter((_, i) => isShown(it, i)),
            ),
        },
      },
      axes: [
        {
          ...axis,
          grid: { show: false },
          size: 30,
          space: 90,
          values: (_, ticks, _i, _s, by) => ticks.map((it) => tickLabel(it, by)),
        },
        { ...axis, grid: { stroke: style("--line"), width: 1 }, values: (_, ticks) => ticks.map(format.compact) },
      ],
      series: [
        { label: "Time", value: (_, time) => (time == null ? "–" : format.time(time)) },
        ...series.map(({ name, isEarlier }, i) => ({
          label: name,
          stroke: style(`--series-${i}`),
          value: (_: uPlot, value: number, _series: number, at: number | null) =>
            legend(value, latest.current.series[i]?.bounds?.[at ?? -1]),
          ...(step
            ? { ...bars, fill: () => `${style(`--series-${i}`)()}c0` }
            : { width: 1.5, points: { size: 4, fill: style(`--series-${i}`) } }),
          ...(isEarlier && earlier),
        })),
      ],
    };
    const made = (plot.current = new uPlot(options, data, element));
    const resizes = new ResizeObserver(() => made.setSize({ width: element.clientWidth, height }));
    const themes = new MutationObserver(() => made.redraw(false));
    resizes.observe(element);
    themes.observe(document.documentElement, { attributes: true });
    return () => (resizes.disconnect(), themes.disconnect(), made.destroy());
  }, [JSON.stringify(series.map((it) => it.name)), step]);

  useEffect(() => plot.current?.setData(data), [data]);
  const isBanded = series.some((it) => it.bounds?.some(Boolean));
  const label = `${series.map((it) => it.name).join(", ")} over time${isBanded ? ", estimated, with bounds" : ""}`;
  return <div class="chart" ref={host} role="img" aria-label={label} />;
}

export const Shown = ({ value }: { value: Value }) =>
  value === null || value === "" ? <i class="muted">{value === null ? "null" : "empty"}</i> : <>{String(value)}</>;

/** Follows a number, if that is an estimate. */
export const Margin = ({ of, bounds }: { of: Value; bounds?: Bounds | null }) =>
  bounds ? (
    <span class="margin" title={format.range(bounds)}>
      {" "}
      {format.margin(of, bounds)}
    </span>
  ) : null;

export type Ranked = {
  name: Value;
  amount: Value;
  bounds?: Bounds | null;
  note?: ComponentChildren;
  isPicked?: boolean;
};
type OnValue = (name: Value) => void;

export function Ranking({ rows, onPick, onExclude }: { rows: Ranked[]; onPick?: OnValue; onExclude?: OnValue }) {
  const most = Math.max(...rows.map(({ amount }) => Math.abs(Number(amount)) || 0)) || 1;
  return (
    <ol class="ranking">
      {rows.map(({ name, amount, bounds, note, isPicked }) => {
        const content = (
          <>
            <span class="share" style={{ width: `${(100 * Math.abs(Number(amount))) / most}%` }} />
            <span class="name" title={String(name)}>
              <Shown value={name} />
            </span>
            <span class="number">
              {format.number(amount)}
              <Margin of={amount} bounds={bounds} />
              {note}
            </span>
          </>
        );
        return onPick ? (
          <li key={JSON.stringify(name)}>
            <button class="row" aria-pressed={isPicked} onClick={() => onPick(name)}>
              {content}
            </button>
            {onExclude && (
              <button class="quiet" title="Exclude" aria-label={`Exclude ${name}`} onClick={() => onExclude(name)}>
                −
              </button>
            )}
          </li>
        ) : (
          <li>
            <div class="row">{content}</div>
          </li>
        );
      })}
    </ol>
  );
}
