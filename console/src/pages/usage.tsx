// What each tenant and each shape of query costs, and where one query's time went.

import { records, sql, type Value } from "../api";
import * as format from "../format";
import { addressWith, useAddress, useLoad } from "../hooks";
import { Badge, Card, Empty, Grid, Problem, Switch, Tile, type GridColumn } from "../ui";

/** Brokers save their counts twice a minute. */
const REFRESH_INTERVAL_MS = 30_000;
const MINUTES = { hour: 60, day: 24 * 60, week: 7 * 24 * 60, month: 31 * 24 * 60 };
type Period = keyof typeof MINUTES;
const PHASES = ["door", "pin", "planning", "scans", "finishing"] as const;

type Counts = Record<"queries" | "errors", number> & { cpu_us: number | null };
type Tenant = Counts & Record<"user_name" | "subject", string | null>;
type Shape = Counts & Record<"fingerprint" | "query", string>;

/** A row of `sys.queries`. */
type Query = Record<"query_id" | "query" | "state" | "started" | "broker", string> &
  Record<"user_name" | "subject" | "cache" | "plan", string | null> &
  Record<"cpu_us" | "requests" | `${(typeof PHASES)[number]}_ms`, number | null> & { duration_ms: number };

const useRecords = <R,>(query: string, parameters: Value[], every?: number) =>
  useLoad(async (signal) => records<R>(await sql(query, { parameters }, signal)), [query, ...parameters], every);

/** Rows that were added up to hours or days count whole if they reach into the period. */
const dearest = (keys: string, table: string, period: Period) =>
  `SELECT ${keys}, SUM(queries) AS queries, SUM(errors) AS errors, SUM(cpu_us) AS cpu_us FROM sys.${table}
  WHERE TIMESTAMP_TO_MILLIS(minute) + (minutes + ${MINUTES[period]}) * 60000 > TIMESTAMP_TO_MILLIS(NOW())
  GROUP BY ALL ORDER BY cpu_us DESC NULLS LAST, queries DESC LIMIT 200`;

const cpu = (us: number | null) => (us === null ? "–" : format.cpu(us));
const who = ({ user_name, subject }: Tenant | Query) => [user_name, subject].filter(Boolean).join(" / ") || "–";

const COUNTS: GridColumn<Counts>[] = [
  ["Queries", (it) => format.number(it.queries), "number"],
  ["Errors", (it) => format.number(it.errors), "number"],
  ["CPU", (it) => cpu(it.cpu_us), "number"],
  ["CPU a query", (it) => cpu(it.queries ? it.cpu_us && it.cpu_us / it.queries : null), "number"],
];

export function Usage() {
  const { fields, change } = useAddress();
  const periods = Object.keys(MINUTES) as Period[];
  const period = periods.find((it) => it === fields.get("last")) ?? "hour";
  const [shape, id] = [fields.get("shape"), fields.get("query")];
  if (id) return <OneQuery key={id} id={id} />;
  return (
    <div class="stack">
      <div class="toolbar">
        <span class="muted">The last</span>
        <Switch label="Period" value={period} options={periods} onChange={(last) => change({ last })} />
        {shape && <a href={addressWith({ shape: undefined })}>Show all shapes</a>}
      </div>
      {!shape && <Tenants period={period} />}
      {!shape && <Shapes period={period} />}
      <Queries period={period} shape={shape} />
    </div>
  );
}

function Tenants({ period }: { period: Period }) {
  const query = dearest("user_name, subject", "usage", period);
  const { value, error, stale } = useRecords<Tenant>(query, [], REFRESH_INTERVAL_MS);
  return (
    <Card title="Tenants" aside={["the dearest first, from ", <code>sys.usage</code>]} stale={stale}>
      <Problem error={error} />
      {value && <Grid rows={value} size={10} empty="No usage has been saved." columns={[["User", who], ...COUNTS]} />}
    </Card>
  );
}

function Shapes({ period }: { period: Period }) {
  const query = dearest("fingerprint, MAX(query) AS query", "usage_by_shape", period);
  const { value, error, stale } = useRecords<Shape>(query, [], REFRESH_INTERVAL_MS);
  if (error?.code === "forbidden") return null;
  const text = (it: Shape) => (
    <a href={addressWith({ shape: it.fingerprint })}>
      <code>{format.shortened(it.query)}</code>
    </a>
  );
  return (
    <Card title="Shapes" aside={["the dearest first, from ", <code>sys.usage_by_shape</code>]} stale={stale}>
      <Problem error={error} />
      {value && (
        <Grid rows={value} size={10} empty="No usage has been saved." columns={[["Query", text, "prose"], ...COUNTS]} />
      )}
    </Card>
  );
}

const Outcome = ({ state }: Query) => <Badge tone={state === "done" ? "good" : "warn"}>{state}</Badge>;

function Queries({ period, shape }: { period: Period; shape: string | null }) {
  const query = `SELECT * FROM sys.queries WHERE query_id IS NULL OR started > NOW() - INTERVAL '${MINUTES[period]}' MINUTE
    AND ${shape ? "fingerprint = ?" : "state <> 'running' AND (duration_ms > 1000 OR state <> 'done')"}
    ORDER BY duration_ms DESC NULLS FIRST LIMIT 200`;
  const { value, error, stale } = useRecords<Query>(query, shape ? [shape] : [], REFRESH_INTERVAL_MS);
  const text = (it: Query) => (
    <a href={addressWith({ query: it.query_id })}>
      <code>{format.shortened(it.query)}</code>
    </a>
  );
  return (
    <Card
      title={shape ? "Queries of this shape" : "Slow and failed queries"}
      aside={["the slowest first, from ", <code>sys.queries</code>]}
      stale={stale}
    >
      <Problem error={error} />
      {value
        ?.filter((it) => !it.query_id)
        .map((it) => (
          <div class="notice warn">
            Some queries are missing: {it.state === "broker_unreachable" ? it.broker : "deep storage"} does not answer.
          </div>
        ))}
      {value && (
        <Grid
          rows={value.filter((it) => it.query_id)}
          size={10}
          empty="No such query is kept."
          columns={[
            ["Query", text, "prose"],
            ["User", who],
            ["Started", (it) => format.time(it.started)],
            ["State", Outcome],
            ["Took", (it) => format.duration(it.duration_ms), "number"],
            ["CPU", (it) => cpu(it.cpu_us), "number"],
          ]}
        />
      )}
    </Card>
  );
}

function OneQuery({ id }: { id: string }) {
  const { value, error } = useRecords<Query>("SELECT * FROM sys.queries WHERE query_id = ? ORDER BY duration_ms DESC", [
    id,
  ]);
  const query = value?.[0];
  return (
    <div class="stack">
      <div class="toolbar">
        <a href={addressWith({ query: undefined })}>Back to the list</a>
      </div>
      <Problem error={error} />
      {value && !query && <Empty>This query is no longer kept.</Empty>}
      {query && <Details {...query} />}
    </div>
  );
}

function Details(query: Query) {
  const phases = PHASES.map((name) => ({ name, ms: query[`${name}_ms`] })).filter((it) => it.ms !== null);
  return (
    <>
      <Card
        title="Query"
        aside={[`${who(query)} on ${query.broker}, at ${format.time(query.started)} `, Outcome(query)]}
      >
        <pre class="text">{query.query}</pre>
      </Card>
      <div class="tiles">
        <Tile title="Took" value={format.duration(query.duration_ms)} />
        <Tile title="CPU" value={cpu(query.cpu_us)}>
          on all nodes
        </Tile>
        <Tile title="Cache" value={query.cache ?? "–"} />
        <Tile title="Requests" value={format.number(query.requests)}>
          to data nodes
        </Tile>
      </div>
      <Card title="Phases">
        <Grid
          rows={phases}
          empty="A query has no phases while it runs, or for a user with a row filter."
          columns={[
            ["Phase", (it) => it.name],
            ["Took", (it) => format.cpu(1_000 * it.ms!), "number"],
            ["Share", (it) => <progress aria-label={it.name} value={it.ms!} max={query.duration_ms} />],
          ]}
        />
      </Card>
      {query.plan && (
        <Card title="What it read">
          <pre class="text">{query.plan}</pre>
        </Card>
      )}
      <Plan text={query.query} />
    </>
  );
}

/** The text is somebody else's, so it follows `PLAN FOR`, where it cannot make this an `EXPLAIN ANALYZE`. */
function Plan({ text }: { text: string }) {
  const { value, error } = useRecords<{ PLAN: string }>(`EXPLAIN PLAN FOR\n${text}`, []);
  return (
    <Card title="Plan" aside="as it would be planned now, with your rights">
      {error && <Empty>The text that was kept cannot be planned by itself: {error.message}</Empty>}
      {value && <pre class="text">{value.map((it) => it.PLAN).join("\n")}</pre>}
    </Card>
  );
}
