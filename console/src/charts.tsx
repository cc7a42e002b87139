import { useEffect, useMemo, useRef } from "preact/hooks";
import uPlot from "uplot";
import "uplot/dist/uPlot.min.css";
import type { Value } from "./api";
import * as format from "./format";
import { tickLabel, type Interval } from "./time";

/** A null leaves a gap. */
export type Series = { name: string; values: (number | null)[] };
export const MAX_SERIES = 8;

type Props = { times: number[]; series: Series[]; height: number; step?: number; onSelect?: (it: Interval) => void };

/** Lines or, if the buckets' `step` is given, bars. */
export function TimeChart({ times, series, height, step, onSelect }: Props) {
  const host = useRef<HTMLDivElement>(null);
  const plot = useRef<uPlot | null>(null);
  const select = useRef(onSelect);
  select.current = onSelect;
  const data = useMemo<uPlot.AlignedData>(() => [times, ...series.map((it) => it.values)], [times, series]);

  useEffect(() => {
    const element = host.current!;
    const style = (name: string) => () => getComputedStyle(element).getPropertyValue(name);
    const axis = { stroke: style("--muted"), font: `12px ${style("--sans")()}`, ticks: { show: false } };
    const bars = { paths: uPlot.paths.bars!({ size: [0.8, Infinity], align: 1 }), width: 0, points: { show: false } };
    const selected = (it: uPlot) => {
      const [from, to] = [0, it.select.width].map((x) => Math.round(it.posToVal(it.select.left + x, "x")));
      if (it.select.width > 4) select.current?.({ from, to });
      it.setSelect({ left: 0, top: 0, width: 0, height: 0 }, false);
    };
    const options: uPlot.Options = {
      width: element.clientWidth,
      height,
      ms: 1,
      tzDate: (time) => uPlot.tzDate(new Date(time), "UTC"),
      cursor: { y: false, drag: { setScale: !onSelect }, points: { show: !step } },
      hooks: { setSelect: onSelect ? [selected] : [] },
      scales: {
        x: { range: (_, min, max) => [min, max + (step ?? 0)] },
        y: { range: (_, min, max) => [Math.min(min * 1.05, 0), Math.max(max * 1.05, 0) || 1] },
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
        ...series.map(({ name }, i) => ({
          label: name,
          stroke: style(`--series-${i}`),
          value: (_: uPlot, value: number) => format.number(value),
          ...(step
            ? { ...bars, fill: () => `${style(`--series-${i}`)()}c0` }
            : { width: 2, points: { size: 4, fill: style(`--series-${i}`) } }),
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
  return <div class="chart" ref={host} role="img" aria-label={`${series.map((it) => it.name).join(", ")} over time`} />;
}

export const Shown = ({ value }: { value: Value }) =>
  value === null || value === "" ? <i class="muted">{value === null ? "null" : "empty"}</i> : <>{String(value)}</>;

/** Pairs of a name and an amount. */
export function Ranking({ rows, onPick }: { rows: Value[][]; onPick?: (name: Value) => void }) {
  const most = Math.max(...rows.map(([, amount]) => Math.abs(Number(amount)) || 0)) || 1;
  return (
    <ol class="ranking">
      {rows.map(([name, amount]) => {
        const content = (
          <>
            <span class="share" style={{ width: `${(100 * Math.abs(Number(amount))) / most}%` }} />
            <span class="name">
              <Shown value={name} />
            </span>
            <span class="number">{format.number(amount)}</span>
          </>
        );
        return onPick ? (
          <li key={JSON.stringify(name)}>
            <button onClick={() => onPick(name)}>{content}</button>
          </li>
        ) : (
          <li>
            <div>{content}</div>
          </li>
        );
      })}
    </ol>
  );
}
