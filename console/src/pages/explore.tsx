// A live dashboard over any table.

import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import { longSql, quoted, sql, type Answer, type ApiError, type Table, type Value } from "../api";
import { Margin, Ranking, Shown, TimeChart } from "../charts";
import * as format from "../format";
import { useAddress, useExact, useLoad } from "../hooks";
import {
  SECOND,
  condition,
  intervalText,
  parseDuration,
  parseInterval,
  roundStep,
  widen,
  type Interval,
} from "../time";
import { Card, Check, Empty, Estimated, OnTable, Partial, Problem, Quality, Select, Switch } from "../ui";

const RANGES = ["5m", "1h", "6h", "1d", "7d", "30d", "All"];
const [BUCKETS, TOP, LISTS] = [120, 8, 8];
/** How many asynchronous queries seek the exact answer at a time. A token may have 16. */
const EXACT_AT_ONCE = 4;

/** `adds`: no rows means zero. */
type Measure = { name: string; sql: string; adds?: boolean };
type Question = { table: string; range: string; measure: Measure; filters: [string, Value][]; lists: string[] };

function measuresOf({ columns }: Table): Measure[] {
  const each = columns.flatMap(({ name, type }) => {
    const of = (title: string, aggregate: string, adds = false) => ({
      name: `${title} ${name}`,
      sql: `${aggregate}(${quoted(name)})`,
      adds,
    });
    const distinct = of("Approximate distinct", "APPROX_COUNT_DISTINCT", true);
    if (type === "string") return [distinct];
    const sums = [of("Sum of", "SUM", true), of("Average", "AVG"), of("Maximum", "MAX")];
    return type === "long" ? [...sums, distinct] : type === "double" ? sums : [];
  });
  return [{ name: "Events", sql: "COUNT(*)", adds: true }, ...each.sort((a, b) => b.name[0].localeCompare(a.name[0]))];
}

/** By the cluster's clock, not the browser's. */
async function windowOf({ table, range }: Question, signal: AbortSignal): Promise<Interval> {
  const fixed = parseInterval(range);
  if (fixed) return fixed;
  if (range === "All") {
    const [[first, last]] = (await sql(`SELECT MIN(__time), MAX(__time) FROM ${quoted(table)}`, {}, signal)).rows;
    if (first) return { from: Date.parse(first as string), to: Date.parse(last as string) + 1 };
  }
  const to = Date.parse((await sql("SELECT 1", {}, signal)).as_of.now);
  return { from: to - parseDuration(range === "All" ? RANGES[0] : range), to };
}

type Run = (query: string, parameters: Value[]) => Promise<Answer>;

/** Runs so many queries as asynchronous ones, a few at a time, and reports the progress of them all. */
function exactly(count: number, onProgress: (share: number) => void, signal: AbortSignal): Run {
  const [shares, asked]: [number[], Promise<Answer>[]] = [[], []];
  return (query, parameters) => {
    const position = asked.length;
    const advance = (share: number) => {
      shares[position] = share;
      onProgress(shares.reduce((sum, it) => sum + it) / count);
    };
    const run = async () => {
      await asked[position - EXACT_AT_ONCE]?.catch(() => {});
      signal.throwIfAborted();
      return longSql(query, { parameters }, advance, signal).finally(() => advance(1));
    };
    return (asked[position] = run());
  };
}

async function ask(question: Question, window: Interval, runWith: Run) {
  const { table, measure, filters } = question;
  const step = roundStep(window, BUCKETS);
  const tests = filters.map(([column, value]) => `${quoted(column)} ${value === null ? "IS NULL" : "= ?"}`);
  const from = `${measure.sql} FROM ${quoted(table)} WHERE ${[condition(window), ...tests].join(" AND ")}`;
  const parameters = filters.map(([, value]) => value).filter((value) => value !== null);
  const run = (query: string) => runWith(query, parameters);
  const list = (column: string): Promise<{ column: string; answer?: Answer; error?: ApiError }> =>
    run(`SELECT ${quoted(column)}, ${from} GROUP BY 1 ORDER BY 2 DESC LIMIT ${TOP}`).then(
      (answer) => ({ column, answer }),
      (error) => ({ column, error }),
    );
  const [total, buckets, ...lists] = await Promise.all([
    run(`SELECT ${from}`),
    run(`SELECT TIME_FLOOR(__time, 'PT${step / SECOND}S', MILLIS_TO_TIMESTAMP(0)), ${from} GROUP BY 1`),
    ...question.lists.map(list),
  ]);

  const found = new Map(buckets.rows.map(([time], row) => [Date.parse(time as string), row]));
  const axis = widen(window, step);
  const times = Array.from({ length: (axis.to - axis.from) / step }, (_, i) => axis.from + i * step);
  // A bucket that a sample has no row of need not be empty.
  const unknown = (at: number) =>
    !buckets.exact || buckets.missing.some((it) => Date.parse(it.from) < at + step && at < Date.parse(it.to));
  const values = times.map((at) =>
    Number(buckets.rows[found.get(at) ?? -1]?.[1] ?? (measure.adds && !unknown(at) ? 0 : NaN)),
  );
  const bounds = times.map((at) => buckets.bounds?.[found.get(at) ?? -1]?.[1] ?? null);
  const series = [{ name: measure.name, values: values.map((value) => (isFinite(value) ? value : null)), bounds }];
  const answers = [buckets, total, ...lists.flatMap((it) => it.answer ?? [])];
  const missing = answers.find((it) => it.missing.length)?.missing ?? [];
  return { window, step, times, series, total, lists, missing, estimate: answers.find((it) => !it.exact) };
}

export const Explore = () => (
  <OnTable>{(table, chooser) => <Dashboard key={table.name} {...{ table, chooser }} />}</OnTable>
);

function Dashboard({ table, chooser }: { table: Table; chooser: ComponentChildren }) {
  const { fields, change } = useAddress();
  const [live, setLive] = useState(true);
  const dimensions = table.columns.filter((it) => it.type !== "timestamp");
  const [lists, setLists] = useState(() =>
    dimensions.flatMap(({ name, type }) => (type === "string" || type === "boolean" ? name : [])).slice(0, LISTS),
  );
  const measures = measuresOf(table);
  const measure = measures.find((it) => it.name === fields.get("measure")) ?? measures[0];
  const asked = fields.get("range") ?? "";
  const range = RANGES.includes(asked) || parseInterval(asked) ? asked : RANGES[0];
  // `is.COLUMN=VALUE` or `null.COLUMN=1`. Values go as parameters, so an address cannot inject SQL.
  const filters = dimensions.flatMap(({ name, type }): [string, Value][] => {
    const text = fields.get(`is.${name}`)?.slice(1);
    if (text === undefined) return fields.has(`null.${name}`) ? [[name, null]] : [];
    return [[name, type === "boolean" ? text === "true" : text]];
  });
  // The `=` keeps the empty string apart from no filter.
  const filter = (column: string, value?: Value) =>
    change({
      [`is.${column}`]: value == null ? undefined : `=${value}`,
      [`null.${column}`]: value === null ? "1" : undefined,
    });

  const question = { table: table.name, range, measure, filters, lists };
  const askAtOnce = async (signal: AbortSignal) =>
    ask(question, await windowOf(question, signal), (query, parameters) =>
      sql(query, { parameters, allow_partial: true, estimate: true }, signal),
    );
  const quick = useLoad(askAtOnce, [question], live ? 2_000 : undefined);
  // The exact answer is for one window, so asking for it stops the refreshes, and going live again drops it.
  const exact = useExact<Awaited<ReturnType<typeof ask>>>(JSON.stringify(question));
  const askExactly = () => {
    setLive(false);
    exact.start(async (onProgress, signal) =>
      ask(question, await windowOf(question, signal), exactly(2 + lists.length, onProgress, signal)),
    );
  };
  const { value, error, stale }: typeof quick = exact.value ? { value: exact.value } : quick;
  const unlisted = dimensions.map((it) => it.name).filter((name) => !lists.includes(name));
  return (
    <div class="stack">
      <div class="toolbar">
        {chooser}
        <Select
          label="Measure"
          value={measure.name}
          options={measures.map((it) => it.name)}
          onChange={(measure) => change({ measure })}
        />
        <Switch label="Range" value={range} options={RANGES} onChange={(range) => change({ range })} />
        {filters.map(([column, value]) => (
          <button key={column} class="chip" title="Remove this filter" onClick={() => filter(column)}>
            {column}: <Shown value={value} /> <span aria-hidden>×</span>
          </button>
        ))}
        <span class="toolbar end">
          <Check label="Live" value={live} onChange={(on) => (setLive(on), exact.cancel())} />
        </span>
      </div>
      <Problem error={error ?? exact.error} />
      {value && (
        <>
          <Partial missing={value.missing} />
          {value.estimate && (
            <Estimated
              confidence={value.estimate.confidence}
              progress={exact.progress}
              onExact={askExactly}
              onCancel={exact.cancel}
            />
          )}
          <Card
            title={value.series[0].name}
            stale={stale}
            aside={
              <>
                {format.interval(value.window)}, per {format.duration(value.step)}. Drag to zoom.
                <Quality complete={!value.missing.length} exact={!value.estimate} />
              </>
            }
          >
            <p class="total">
              {format.number(value.total.rows[0][0])}
              <Margin of={value.total.rows[0][0]} bounds={value.total.bounds?.[0][0]} />
            </p>
            <TimeChart {...value} height={190} onSelect={(it) => change({ range: intervalText(widen(it, SECOND)) })} />
          </Card>
          <div class="lists">
            {value.lists.map(({ column, answer, error }) => (
              <Card
                key={column}
                title={column}
                stale={stale}
                aside={
                  <button
                    class="quiet"
                    aria-label={`Hide ${column}`}
                    onClick={() => setLists(lists.filter((it) => it !== column))}
                  >
                    ×
                  </button>
                }
              >
                <Problem error={error} />
                {answer && (
                  <Ranking
                    rows={answer.rows.map(([name, amount], i) => ({ name, amount, bounds: answer.bounds?.[i][1] }))}
                    onPick={(value) => filter(column, value)}
                  />
                )}
                {answer?.rows.length === 0 && (
                  <Empty>
                    {!answer.complete
                      ? "No events could be read."
                      : answer.exact
                        ? "No events in this range."
                        : "The sample has no events."}
                  </Empty>
                )}
              </Card>
            ))}
          </div>
          {unlisted.length > 0 && (
            <div class="toolbar muted">
              Add a list:
              {unlisted.map((name) => (
                <button key={name} onClick={() => setLists([...lists, name])}>
                  {name}
                </button>
              ))}
            </div>
          )}
        </>
      )}
    </div>
  );
}
