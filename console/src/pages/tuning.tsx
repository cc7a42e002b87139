// What tuning has chosen for a table and why, beside the questions that it was chosen for.

import type { ComponentChildren } from "preact";
import { records, sql, type Table } from "../api";
import * as format from "../format";
import { link, useLoad } from "../hooks";
import { Badge, Card, Grid, OnTable, Problem, Tile, type Tone } from "../ui";

const REFRESH_INTERVAL_MS = 5_000;

/** A row of `sys.tuning`. */
type Choice = Record<"kind" | "definition" | "origin", string> &
  Record<"reason" | "since", string | null> &
  Record<"bytes" | "coverage" | "cpu_us_per_use", number | null> & { uses: number };

/** The logged scans that have the same keys and outputs. The costs are of those that were `measured`. */
type Shape = Record<"group_keys" | "outputs" | "conditions", string | null> &
  Record<"scans" | "measured" | "cpu_us" | "raw_rows" | "summary_rows", number | null>;

const SHAPES = `SELECT group_keys, outputs, MAX(conditions) AS conditions, SUM(scans) AS scans,
    SUM(scans) FILTER (WHERE finished) AS measured,
    SUM(scans * cpu_us) AS cpu_us, SUM(scans * raw_rows) AS raw_rows, SUM(scans * summary_rows) AS summary_rows
  FROM sys.query_log WHERE table_name = ? GROUP BY 1, 2 ORDER BY BOOL_AND(finished), 6 DESC NULLS FIRST`;

/** A scan has no cost if it was cancelled, ran out of time, or outgrew one node and was run again in parts. */
const lacksCosts = ({ scans, measured }: Shape) => Number(measured) < Number(scans);

const ORIGIN_TONES: Record<string, Tone> = { chosen: "good", dropped: "warn" };

/** Summaries, copies and weights are defined in JSON, and all else by names of columns. */
function Definition({ kind, definition }: Choice) {
  if (kind === "sample level") return <>One row in {format.number(2 ** Number(definition))}</>;
  if (definition[0] !== "{") return <code>{definition}</code>;
  const fields = Object.entries(JSON.parse(definition)).map(([name, value]) => [name, [value].flat()] as const);
  const text = (value: unknown) => (typeof value === "string" ? value : JSON.stringify(value));
  return (
    <>
      {fields.map(([name, values]) => (
        <div>
          <span class="muted">{name}</span> <code>{values.map(text).join(", ") || "time alone"}</code>
        </div>
      ))}
    </>
  );
}

const why = ({ origin, reason }: Choice) =>
  reason ?? (origin === "declared" ? "The table file asks for it." : "Estimates are made from it.");

export const Tuning = () => (
  <OnTable>{(table, chooser) => <Report key={table.name} {...{ table, chooser }} />}</OnTable>
);

function Report({ table, chooser }: { table: Table; chooser: ComponentChildren }) {
  const load = async (signal: AbortSignal) => {
    const ask = (query: string) => sql(query, { parameters: [table.name] }, signal);
    const [choices, shapes] = await Promise.all([ask("SELECT * FROM sys.tuning WHERE table_name = ?"), ask(SHAPES)]);
    return { choices: records<Choice>(choices), shapes: records<Shape>(shapes) };
  };
  const { value, error, stale } = useLoad(load, [], REFRESH_INTERVAL_MS);
  return (
    <div class="stack">
      <div class="toolbar">
        {chooser}
        <span class="muted">
          {table.tuning === "off"
            ? "Tuning is off, so this table has only what its file declares. "
            : "Baton chooses sort keys, indexes, summaries and samples for the queries that it sees. No choice changes an exact answer. "}
          <a href={link("table", { table: table.name })}>Change the table.</a>
        </span>
      </div>
      <Problem error={error} />
      {value && (
        <div class={stale ? "stack stale" : "stack"}>
          <Totals {...value} />
          <Choices choices={value.choices} />
          <Shapes shapes={value.shapes} />
        </div>
      )}
    </div>
  );
}

function Totals({ choices, shapes }: { choices: Choice[]; shapes: Shape[] }) {
  const sum = (values: (number | null)[]) => values.reduce((sum: number, it) => sum + Number(it), 0);
  const count = (origin: string) => choices.filter((it) => it.origin === origin).length;
  const [raw, summarised] = [sum(shapes.map((it) => it.raw_rows)), sum(shapes.map((it) => it.summary_rows))];
  const scans = Math.round(sum(shapes.map((it) => it.scans)));
  return (
    <div class="tiles">
      <Tile title="Chosen" value={format.number(count("chosen"))}>
        beside {count("declared")} declared, and {count("dropped")} dropped
      </Tile>
      <Tile title="Size" value={format.bytes(sum(choices.map((it) => it.bytes)))}>
        of summaries, copies and samples
      </Tile>
      <Tile title="Scans" value={format.number(scans)}>
        in the query log, which took {shapes.some(lacksCosts) && "over "}
        {format.duration(sum(shapes.map((it) => it.cpu_us)) / 1_000)} of CPU
      </Tile>
      <Tile title="Rows read" value={format.compact(raw + summarised)}>
        {format.compact(summarised)} of them in summaries
      </Tile>
    </div>
  );
}

function Choices({ choices }: { choices: Choice[] }) {
  const built = ({ coverage }: Choice) => coverage !== null && `${Math.floor(100 * coverage)}%`;
  return (
    <Card title="Choices" aside={["from ", <code>sys.tuning</code>]}>
      <Grid
        rows={choices.toSorted((a, b) => b.uses - a.uses)}
        empty="Nothing has been chosen. Tuning waits until a table has a million rows, and has been queried for a minute."
        columns={[
          ["Kind", (it) => [it.kind, " ", <Badge tone={ORIGIN_TONES[it.origin] ?? "plain"}>{it.origin}</Badge>]],
          ["What", (it) => <Definition {...it} />, "prose"],
          ["Why", why, "prose"],
          ["Since", (it) => it.since && format.time(it.since)],
          ["Built", built, "number"],
          ["Size", (it) => it.bytes !== null && format.bytes(it.bytes), "number"],
          ["Uses", (it) => format.number(it.uses), "number"],
          ["CPU a use", (it) => it.cpu_us_per_use !== null && format.cpu(it.cpu_us_per_use), "number"],
        ]}
      />
    </Card>
  );
}

function Shapes({ shapes }: { shapes: Shape[] }) {
  const each = (total: number | null, { measured }: Shape, show: (mean: number) => string) =>
    measured ? show(Number(total) / measured) : "not measured";
  const rows = (mean: number) => format.compact(Math.round(mean));
  const scans = (it: Shape) => [
    format.number(Math.round(Number(it.scans))),
    lacksCosts(it) && (
      <p class="reason">
        {format.number(Math.ceil(Number(it.scans) - Number(it.measured)))} too large or too slow to be measured
      </p>
    ),
  ];
  return (
    <Card title="What is asked" aside={["the costliest first, from ", <code>sys.query_log</code>]}>
      <Grid
        rows={shapes}
        size={10}
        empty="No query of this table has been logged."
        columns={[
          ["Groups by", (it) => <code>{it.group_keys}</code>, "prose"],
          ["Computes", (it) => <code>{it.outputs}</code>, "prose"],
          ["One of its filters", (it) => <code>{format.shortened(it.conditions ?? "")}</code>, "prose"],
          ["Scans", scans, "number"],
          ["CPU a scan", (it) => each(it.cpu_us, it, format.cpu), "number"],
          ["Raw rows a scan", (it) => each(it.raw_rows, it, rows), "number"],
          ["Summary rows a scan", (it) => each(it.summary_rows, it, rows), "number"],
        ]}
      />
    </Card>
  );
}
