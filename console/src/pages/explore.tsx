// A live dashboard over any table.

import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import { quoted, sql, type Answer, type ApiError, type Table, type Value } from "../api";
import { Ranking, Shown, TimeChart } from "../charts";
import * as format from "../format";
import { useAddress, useLoad } from "../hooks";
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
import { Badge, Card, Check, Empty, OnTable, Partial, Problem, Select, Switch } from "../ui";

const RANGES = ["5m", "1h", "6h", "1d", "7d", "30d", "All"];
const [BUCKETS, TOP, LISTS] = [120, 8, 8];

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

async function ask(question: Question, signal: AbortSignal) {
  const { table, measure, filters } = question;
  const window = await windowOf(question, signal);
  const step = roundStep(window, BUCKETS);
  const tests = filters.map(([column, value]) => `${quoted(column)} ${value === null ? "IS NULL" : "= ?"}`);
  const from = `${measure.sql} FROM ${quoted(table)} WHERE ${[condition(window), ...tests].join(" AND ")}`;
  const parameters = filters.map(([, value]) => value).filter((value) => value !== null);
  const run = (query: string) => sql(query, { parameters, allow_partial: true }, signal);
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

  const found = new Map(buckets.rows.map(([time, value]) => [Date.parse(time as string), value]));
  const axis = widen(window, step);
  const times = Array.from({ length: (axis.to - axis.from) / step }, (_, i) => axis.from + i * step);
  const unknown = (at: number) =>
    buckets.missing.some((it) => Date.parse(it.from) < at + step && at < Date.parse(it.to));
  const values = times.map((at) => Number(found.get(at) ?? (measure.adds && !unknown(at) ? 0 : NaN)));
  const series = [{ name: measure.name, values: values.map((value) => (isFinite(value) ? value : null)) }];
  const missing = [buckets, total, ...lists.map((it) => it.answer)].find((it) => it?.missing.length)?.missing ?? [];
  return { window, step, times, series, total: total.rows[0][0], lists, missing };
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
  const { value, error, stale } = useLoad((signal) => ask(question, signal), [question], live ? 2_000 : undefined);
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
          <Check label="Live" value={live} onChange={setLive} />
        </span>
      </div>
      <Problem error={error} />
      {value && (
        <>
          <Partial missing={value.missing} />
          <Card
            title={value.series[0].name}
            stale={stale}
            aside={
              <>
                {format.interval(value.window)}, per {format.duration(value.step)}. Drag to zoom.
                <Badge tone={value.missing.length ? "warn" : "good"}>
                  {value.missing.length ? "Partial" : "Complete"}
                </Badge>
              </>
            }
          >
            <p class="total">{format.number(value.total)}</p>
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
                {answer && <Ranking rows={answer.rows} onPick={(value) => filter(column, value)} />}
                {answer?.rows.length === 0 && (
                  <Empty>{answer.complete ? "No events in this range." : "No events could be read."}</Empty>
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
