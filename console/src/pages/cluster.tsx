// What the cluster is doing, and what needs looking at.

import { useState } from "preact/hooks";
import { call, get, sql, type ApiError, type Job, type Node, type Status, type TableStatus } from "../api";
import * as format from "../format";
import { link, useLoad, useTables } from "../hooks";
import { Badge, Card, Grid, Problem, State, Tile, type Tone } from "../ui";

const EVERY = 2_000;
/** Keeps the look at running queries out of its own answer. */
const OWN_LABEL = "console: running queries";

export function Cluster() {
  const { value, error, stale } = useLoad((signal) => get<Status>("status", signal), [], EVERY);
  return (
    <div class="stack">
      <Problem error={error} />
      {value && (
        <div class={stale ? "stack stale" : "stack"}>
          {value.problems.map((problem) => (
            <div class="notice bad" role="alert">
              <span class="message">{problem}</span>
            </div>
          ))}
          <LackOfServers {...value} />
          <Totals {...value} />
          <Tables tables={value.tables} />
          <div class="halves">
            <Nodes {...value} />
            <Jobs jobs={value.jobs} />
          </div>
        </div>
      )}
      {(value || error) && [<Running />, <Rejected />]}
    </div>
  );
}

/** Says so if a repair cannot end, since a server holds at most one copy of a segment. */
function LackOfServers({ nodes, tables }: Status) {
  const up = nodes.filter((it) => it.role === "server" && ["up", "catching_up"].includes(it.state)).length;
  const isShort = (name: string) => tables.some((it) => it.name === name && it.under_replicated > 0);
  const waiting = useTables().value?.find((it) => it.replicas > up && isShort(it.name));
  if (!waiting) return null;
  return (
    <div class="notice warn" role="alert">
      The repair needs another server: {waiting.name} keeps {waiting.replicas} of each segment, and has{" "}
      {format.count(up, "server")} for them.
    </div>
  );
}

function Totals({ nodes, tables, jobs }: Status) {
  const sum = (of: (table: TableStatus) => number) => tables.reduce((sum, table) => sum + of(table), 0);
  const up = nodes.filter((it) => it.state === "up").length;
  const stopped = sum((table) => table.partitions.filter((it) => it.state === "stopped").length);
  const [short, rejected] = [sum((it) => it.under_replicated), sum((it) => it.rejected)];
  const tooOld = sum((it) => it.too_old);
  const notStored = `events could not be read${tooOld ? `; ${format.number(tooOld)} more were too old` : ""}`;
  const tile = (title: string, value: string, about: string, tone: Tone) => (
    <Tile {...{ title, value, tone }}>{about}</Tile>
  );
  const totalLag = tables.some((it) => it.lag === null) ? null : sum((it) => it.lag ?? 0);
  const lag = stopped ? `${format.count(stopped, "partition")} stopped` : "events not yet saved";
  return (
    <div class="tiles">
      {tile("Nodes", `${up} of ${nodes.length}`, "are up", up < nodes.length ? "bad" : "plain")}
      {tile("Lag", format.lag(totalLag), lag, stopped ? "bad" : "plain")}
      {tile("Repair", format.number(short), "segments are short of copies", short ? "warn" : "plain")}
      {tile(
        "Jobs",
        format.number(jobs.filter((it) => !it.ended).length),
        `running, ${format.number(sum((it) => it.jobs_due))} due`,
        "plain",
      )}
      {tile("Rejected", format.number(rejected), notStored, rejected || tooOld ? "warn" : "plain")}
    </div>
  );
}

const Reason = ({ text }: { text: string | null }) => (text ? <p class="reason">{text}</p> : null);

function Tables({ tables }: { tables: TableStatus[] }) {
  const ingestion = ({ partitions, problem, rejecting, unread_fields }: TableStatus) => {
    const unread = Object.entries(unread_fields).map(([name, count]) => `${name} (${format.number(count)})`);
    const worst = ["stopped", "slowed", "starting"].flatMap((state) =>
      partitions.filter((it) => it.state === state),
    )[0];
    return [
      <State of={worst?.state ?? (partitions.length ? "reading" : "starting")} />,
      rejecting && <State of="rejecting" />,
      <Reason text={problem ?? worst?.reason} />,
      unread.length > 0 && <p class="hint">No column takes {unread.join(", ")}</p>,
    ];
  };
  return (
    <Card title="Tables">
      <Grid
        rows={tables}
        size={10}
        empty="There are no tables yet."
        columns={[
          ["Table", (it) => <a href={link("table", { table: it.name })}>{it.name}</a>],
          ["Ingestion", ingestion],
          ["Lag", (it) => format.lag(it.lag), "number"],
          ["Rejected", (it) => format.number(it.rejected), "number"],
          ["Filtered", (it) => format.number(it.filtered), "number"],
          ["Too old", (it) => format.number(it.too_old), "number"],
          ["Duplicates", (it) => format.number(it.duplicates), "number"],
          ["Segments", (it) => format.number(it.segments), "number"],
          ["Stored rows", (it) => format.number(it.rows), "number"],
          ["Size", (it) => format.bytes(it.bytes), "number"],
          ["To repair", (it) => format.number(it.under_replicated), "number"],
          ["Jobs due", (it) => format.number(it.jobs_due), "number"],
        ]}
      />
    </Card>
  );
}

function Nodes({ nodes, leader }: Status) {
  const well = (node: Node) => Number(node.state === "up" && !node.problem);
  const sorted = nodes.toSorted((a, b) => well(a) - well(b) || a.name.localeCompare(b.name, "en", { numeric: true }));
  const role = (node: Node) => (node.name === leader ? [node.role, " ", <Badge tone="plain">leads</Badge>] : node.role);
  return (
    <Card title="Nodes">
      <Grid
        rows={sorted}
        size={10}
        empty="No node has joined."
        columns={[
          ["Node", (it) => <span title={`${it.address}, zone ${it.zone}`}>{it.name}</span>],
          ["Role", role],
          ["State", (it) => [<State of={it.state} />, <Reason text={it.problem} />]],
          ["Restarted", (it) => it.restarted && format.time(it.restarted)],
          ["Segments", (it) => it.role === "server" && format.number(it.segments), "number"],
          ["Size", (it) => it.role === "server" && format.bytes(it.bytes), "number"],
        ]}
      />
    </Card>
  );
}

function Jobs({ jobs }: { jobs: Job[] }) {
  const sorted = jobs.toSorted((a, b) => Number(!!a.ended) - Number(!!b.ended) || b.started.localeCompare(a.started));
  return (
    <Card title="Compaction and summaries">
      <Grid
        rows={sorted}
        size={7}
        empty="No job has run lately."
        columns={[
          [
            "Job",
            (it) => (
              <a href={link("timeline", { table: it.table, interval: it.interval })}>{`${it.kind} ${it.table}`}</a>
            ),
          ],
          [
            "State",
            (it) => [<State of={it.error ? "failed" : it.ended ? "done" : "running"} />, <Reason text={it.error} />],
          ],
          ["Node", (it) => it.node],
          ["Rows", (it) => format.number(it.rows), "number"],
          ["Started", (it) => format.time(it.started).slice(11)],
          ["Took", (it) => it.ended && format.duration(Date.parse(it.ended) - Date.parse(it.started)), "number"],
        ]}
      />
    </Card>
  );
}

function Running() {
  const [cancels, setCancels] = useState<{ count: number; error?: ApiError }>({ count: 0 });
  const query = `SELECT query_id, user_name, duration_ms, query FROM sys.queries
    WHERE state = 'running' AND label IS DISTINCT FROM '${OWN_LABEL}' ORDER BY started`;
  const { value, error, stale } = useLoad((signal) => sql(query, { label: OWN_LABEL }, signal), [cancels.count], 1_000);
  const cancel = (id: unknown) =>
    call("DELETE", `queries/${id}`).then(
      () => setCancels({ count: cancels.count + 1 }),
      (error) => setCancels({ count: cancels.count + 1, error: error.code === "not_found" ? undefined : error }),
    );
  return (
    <Card title="Running queries" aside="on all brokers" stale={stale}>
      <Problem error={error ?? cancels.error} />
      {value && (
        <Grid
          rows={value.rows}
          id={([id]) => `${id}`}
          size={10}
          empty="No query is running."
          columns={[
            ["Query", ([, , , text]) => <code>{text}</code>, "text"],
            ["User", ([, user]) => user ?? "–"],
            ["Running for", ([, , ms]) => format.duration(ms as number), "number"],
            ["", ([id]) => <button onClick={() => cancel(id)}>Cancel</button>, "number"],
          ]}
        />
      )}
    </Card>
  );
}

function Rejected() {
  const query = `SELECT table_name, log_partition, log_offset, reason, event FROM sys.rejected
    ORDER BY log_offset DESC LIMIT 200`;
  const { value, error, stale } = useLoad((signal) => sql(query, {}, signal), [], EVERY);
  return (
    <Card
      title="Rejected events"
      aside={["up to 200, with those that have been replayed since, from ", <code>sys.rejected</code>]}
      stale={stale}
    >
      <Problem error={error} />
      {value && (
        <Grid
          rows={value.rows}
          size={10}
          empty="No event has been rejected."
          columns={[
            ["Table", (row) => row[0]],
            ["Partition", (row) => row[1], "number"],
            ["Offset", (row) => format.number(row[2]), "number"],
            ["Reason", (row) => row[3]],
            ["Event", (row) => <code>{row[4]}</code>, "text"],
          ]}
        />
      )}
    </Card>
  );
}
