// The chart of any query's answer.

import { useMemo, useState } from "preact/hooks";
import { isNumber, type Answer, type Bounds, type Value } from "./api";
import { MAX_SERIES, Ranking, TimeChart, type Series } from "./charts";
import * as format from "./format";
import { Check, Empty } from "./ui";

const BARS = 30;

/**
 * Which columns are amounts, and not keys. An answer does not say. A number is taken for a key if the query groups by its
 * position or its name, or if the rows cannot be told apart without it. One number always stays an amount.
 */
function guessAmounts({ columns, rows }: Answer, text: string) {
  const grouped = /.*\bGROUP\s+BY\b(.*?)(?:\b(?:HAVING|ORDER|LIMIT)\b|;|$)/is.exec(text)?.[1] ?? "";
  const keys = grouped
    .replace(/\([^()]*\)/g, "()")
    .split(",")
    .map((it) => it.trim().replaceAll('"', ""));
  const isAmount = columns.map(isNumber);
  const hasSpare = () => isAmount.filter(Boolean).length > 1;
  for (const [i, { name }] of columns.entries()) {
    if (hasSpare() && (keys.includes(name) || keys.includes(`${i + 1}`))) isAmount[i] = false;
  }
  const haveRepeats = () =>
    new Set(rows.map((row) => JSON.stringify(row.filter((_, i) => !isAmount[i])))).size < rows.length;
  while (hasSpare() && haveRepeats()) isAmount[isAmount.indexOf(true)] = false;
  return isAmount;
}

export function AnswerChart({ answer, text }: { answer: Answer; text: string }) {
  const guessed = useMemo(() => guessAmounts(answer, text), [answer]);
  const [chosen, choose] = useState<boolean[]>();
  const isAmount = chosen ?? guessed;
  return (
    <>
      <Chart {...{ answer, isAmount }} />
      {answer.columns.filter(isNumber).length > 1 && (
        <footer class="toolbar" role="group" aria-label="Amounts">
          <span class="muted">Draw as amounts, and not as keys:</span>
          {answer.columns.map(
            (column, i) =>
              isNumber(column) && (
                <Check label={column.name} value={isAmount[i]} onChange={(on) => choose(isAmount.with(i, on))} />
              ),
          )}
        </footer>
      )}
    </>
  );
}

/** A line for each amount and each combination of the other columns. The largest come first, and equals go by name. */
function pivot({ columns, rows, bounds }: Answer, time: number, isAmount: boolean[]) {
  const timed = [...rows.entries()].filter(([, row]) => row[time] !== null);
  const times = [...new Set(timed.map(([, row]) => Date.parse(row[time] as string)))].sort((a, b) => a - b);
  const lines = new Map<string, { points: Map<number, { value: number; bounds?: Bounds | null }>; size: number }>();
  const several = isAmount.filter(Boolean).length > 1;
  let repeats = false;
  for (const [position, row] of timed) {
    const [at, keys] = [Date.parse(row[time] as string), row.filter((_, i) => i !== time && !isAmount[i])];
    columns.forEach((column, i) => {
      if (!isAmount[i] || row[i] === null || !isFinite(Number(row[i]))) return;
      const name = [...keys.map(String), ...(several || !keys.length ? [column.name] : [])].join(" · ");
      const line = lines.get(name) ?? { points: new Map(), size: 0 };
      repeats ||= line.points.has(at);
      line.points.set(at, { value: Number(row[i]), bounds: bounds?.[position][i] });
      line.size += Math.abs(Number(row[i]));
      lines.set(name, line);
    });
  }
  const largest = [...lines]
    .sort(([aName, a], [bName, b]) => b.size - a.size || aName.localeCompare(bName, "en", { numeric: true }))
    .slice(0, MAX_SERIES);
  const series = largest.map(([name, { points }]): Series => ({
    name,
    values: times.map((at) => points.get(at)?.value ?? null),
    bounds: times.map((at) => points.get(at)?.bounds ?? null),
  }));
  return { times, series, lines: lines.size, repeats };
}

function Chart({ answer, isAmount }: { answer: Answer; isAmount: boolean[] }) {
  const { columns, rows } = answer;
  const types = columns.map((it) => it.type);
  const time = types.indexOf(types.includes("timestamp") ? "timestamp" : "date");
  const lines = useMemo(() => (time < 0 ? undefined : pivot(answer, time, isAmount)), [answer, isAmount]);
  if (!isAmount.includes(true) || !rows.length) return <Empty>A chart needs rows with a column of numbers.</Empty>;
  if (lines?.repeats) return <Empty>Several rows have the same time and keys. Group by time to draw them.</Empty>;
  if (lines) {
    return (
      <>
        <TimeChart times={lines.times} series={lines.series} height={340} />
        {lines.lines > MAX_SERIES && (
          <p class="hint">
            The largest {MAX_SERIES} of {format.count(lines.lines, "line")}.
          </p>
        )}
      </>
    );
  }
  const name = (row: Value[]) => row.flatMap((value, i) => (isAmount[i] ? [] : String(value))).join(" · ");
  const bars = (amount: number) => (
    <>
      <Ranking
        rows={rows.slice(0, BARS).map((row, i) => ({
          name: name(row) || columns[amount].name,
          amount: row[amount],
          bounds: answer.bounds?.[i][amount],
        }))}
      />
      <p class="hint">
        {columns[amount].name}
        {rows.length > BARS && `, of the first ${BARS} rows`}
      </p>
    </>
  );
  return <>{isAmount.map((is, i) => is && bars(i))}</>;
}
