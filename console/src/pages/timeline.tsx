// Where a table's rows are: in which files over time, and how far each partition has handed them on.

import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import { get, hasTime, quoted, sql, type Mask, type Missing, type Partition, type Status, type Table } from "../api";
import * as format from "../format";
import { useAddress, useLoad, type Loaded } from "../hooks";
import {
  condition,
  intervalText,
  parseDuration,
  parseInterval,
  roundStep,
  tickLabel,
  widen,
  type Interval,
} from "../time";
import { Badge, Card, Empty, Gaps, Grid, OnTable, Pager, Problem, State, Switch } from "../ui";

type Files = { origin: string; interval: string; rows: number; bytes: number };
type Segment = Files & { segment: string; version: number; servers: string[]; overshadowed_by: number[] };
type Picture = {
  filled: string | null;
  expired_before: string | null;
  bars: (Files & { files: number })[];
  total: number;
  segments: Segment[];
};

/** In the order of a row's life. */
const LANES = [
  ["checkpoint", "Checkpoints", "saved, on ingesters"],
  ["seal", "Seals", "about to be handed off"],
  ["stream", "Handed off", "on servers"],
  ["load", "Loaded", "from files"],
  ["compaction", "Compacted", "merged by servers"],
  ["shard", "Sharded", "split by the sort key"],
  ["summary", "Summaries", "pre-aggregated"],
];
/** Whether rows of an interval have expired, in a word or two. They are stored for a while longer, but no query sees them. */
function expiryNote(interval: string, expiredBefore: number) {
  const { from, to } = parseInterval(interval) ?? { from: NaN, to: NaN };
  return to <= expiredBefore ? "expired" : from < expiredBefore ? "partly expired" : undefined;
}

const RANGES = ["10m", "1h", "1d", "30d", "All"];
const [PAGE, ROWS_A_LANE, MOST_CHUNK_LINES] = [25, 4, 80];

export const Timeline = () => (
  <OnTable>{(table, chooser) => <TableTimeline key={table.name} {...{ table, chooser }} />}</OnTable>
);

function TableTimeline({ table, chooser }: { table: Table; chooser: ComponentChildren }) {
  const { fields, change } = useAddress();
  const fixed = parseInterval(fields.get("interval"));
  const range = fixed ? "" : (RANGES.find((it) => it === fields.get("range")) ?? "All");
  const page = Number(fields.get("page")) || 0;
  const zoom = (to: Interval) => change({ interval: intervalText(to), page: undefined });

  const picture = useLoad(
    async (signal) => {
      const [length, now] = [parseDuration(range), Date.now()];
      const asked = fixed ?? (length ? { from: now - length, to: now + length / 50 } : undefined);
      const query = new URLSearchParams({ page: `${page}`, ...(asked && { interval: intervalText(asked) }) });
      const found = await get<Picture>(`tables/${table.name}/timeline?${query}`, signal);
      return { ...found, window: asked ?? parseInterval(found.filled) };
    },
    [fixed, range, page],
    1_000,
  );
  const status = useLoad((signal) => get<Status>("status", signal), [], 1_000);
  const reported = status.value?.tables.find((it) => it.name === table.name);
  const window = picture.value?.window;
  const expiredBefore = Date.parse(picture.value?.expired_before ?? "");
  const chunk = parseDuration(table.chunk);
  const [checked, setChecked] = useState<Checked>();

  const move = (from: number, to: number) => () => {
    const at = (share: number) => Math.round(window!.from + share * (window!.to - window!.from));
    zoom({ from: at(from), to: Math.max(at(to), at(from) + 1) });
  };
  return (
    <div class="stack">
      <div class="toolbar">
        {chooser}
        <Switch
          label="Range"
          value={range}
          options={RANGES}
          onChange={(range) => change({ range, interval: undefined, page: undefined })}
        />
        <fieldset class="switch" disabled={!window}>
          <button onClick={move(-0.5, 0.5)}>Earlier</button>
          <button onClick={move(0.5, 1.5)}>Later</button>
          <button onClick={move(0.25, 0.75)}>Zoom in</button>
          <button onClick={move(-1, 2)}>Zoom out</button>
        </fieldset>
        {reported && (
          <span class="end muted">
            {format.count(reported.rows, "row")} in {format.count(reported.segments, "segment")},{" "}
            {format.bytes(reported.bytes)}
            {!!table.key?.length && ", counting the replaced and deleted versions of keys"}
            {isFinite(expiredBefore) && ", counting any expired rows that are still stored"}. Chunks of{" "}
            {format.duration(chunk)}.
          </span>
        )}
      </div>
      <Problem error={picture.error} />
      {picture.value && (
        <Card
          title="Files over time"
          stale={picture.stale}
          aside={window && hasTime(table) && `${format.interval(window)}. Pick a bar to zoom to it.`}
        >
          {window ? (
            <>
              {hasTime(table) ? (
                <Lanes
                  {...{ window, chunk, zoom, expiredBefore }}
                  bars={picture.value.bars}
                  masks={reported?.masks ?? []}
                  missing={checked?.missing ?? []}
                />
              ) : (
                <Empty>The rows of {table.name} have no time to draw them by.</Empty>
              )}
              <Availability
                key={`${range}${fields.get("interval")}`}
                {...{ table, window, setChecked }}
                status={status.value}
              />
            </>
          ) : (
            <Empty>The table has no rows yet.</Empty>
          )}
        </Card>
      )}
      <Partitions status={status} partitions={reported?.partitions} />
      {picture.value && (
        <Card
          title="Segments"
          stale={picture.stale}
          aside={`${format.number(picture.value.total)} in view, the latest first`}
        >
          <Segments segments={picture.value.segments} status={status.value} expiredBefore={expiredBefore} />
          <Pager page={page} size={PAGE} total={picture.value.total} onChange={(page) => change({ page: `${page}` })} />
        </Card>
      )}
    </div>
  );
}

type Bar = { interval: Interval; text: string; title: string; hasExpired?: boolean };

function Lanes(props: {
  window: Interval;
  chunk: number;
  expiredBefore: number;
  bars: Picture["bars"];
  masks: Mask[];
  missing: Missing[];
  zoom: (to: Interval) => void;
}) {
  const { window, chunk, expiredBefore, bars, masks, missing, zoom } = props;
  const length = window.to - window.from;
  const share = (time: number) => 100 * Math.min(Math.max((time - window.from) / length, 0), 1);
  const multiples = (step: number) => {
    const first = Math.ceil(window.from / step);
    return Array.from({ length: Math.ceil(window.to / step) - first }, (_, i) => (first + i) * step);
  };
  const step = roundStep(window, 10);
  const lines = multiples(length / chunk <= MOST_CHUNK_LINES && length >= chunk ? chunk : step);

  const lane = (kind: string, name: string, about: string, all: Bar[]) => {
    const shown = all.filter(({ interval }) => interval.to > window.from && interval.from < window.to);
    // Each bar takes the first row that is free, or else the one that is free soonest.
    const ends: number[] = [];
    const placed = shown
      .sort((a, b) => a.interval.from - b.interval.from)
      .map((bar) => {
        const [left, right] = [share(bar.interval.from), share(bar.interval.to)];
        const free = ends.findIndex((end) => end <= left + 0.3);
        const row = free >= 0 ? free : ends.length < ROWS_A_LANE ? ends.length : ends.indexOf(Math.min(...ends));
        ends[row] = Math.max(ends[row] ?? 0, right);
        return { ...bar, left, right, row };
      });
    const height = ends.length > 1 ? 32 / ends.length : 24;
    return (
      <div class={`lane ${kind}`} role="group" aria-label={name}>
        <div class="label">
          {name} <small>{about}</small>
        </div>
        <div class="track">
          {lines.map((time) => (
            <i style={{ left: `${share(time)}%` }} />
          ))}
          {placed.map(({ interval, text, title, hasExpired, left, right, row }) => (
            <button
              class={hasExpired ? "expired" : undefined}
              title={`${title}\n${format.interval(interval)}`}
              aria-label={`${title}, ${format.interval(interval)}`}
              // The toolbar reaches every interval, without hundreds of stops.
              tabIndex={placed.length > 10 ? -1 : 0}
              style={{
                left: `min(${left}%, 100% - 5px)`,
                width: `${right - left}%`,
                top: `${ends.length > 1 ? 4 + row * height : 8}px`,
                height: `${height}px`,
              }}
              onClick={() =>
                zoom(widen(interval, interval.to - interval.from < chunk && length <= chunk ? 1_000 : chunk))
              }
            >
              {ends.length <= 2 && right - left > text.length * 0.75 && text}
            </button>
          ))}
        </div>
      </div>
    );
  };
  const files = (origin: string) =>
    bars
      .filter((bar) => bar.origin === origin)
      .map(({ interval, files, rows, bytes }) => {
        // Several files of summaries stand for the same rows, so those cannot be added up.
        const [hasRows, note] = [origin !== "summary", expiryNote(interval, expiredBefore)];
        const listed = (...parts: unknown[]) => parts.filter(Boolean).join(", ");
        return {
          interval: parseInterval(interval) ?? window,
          text: listed(
            (files > 1 || !hasRows) && format.count(files, "file"),
            hasRows && `${format.compact(rows)} rows`,
            note,
          ),
          title: listed(format.count(files, "file"), hasRows && format.count(rows, "row"), format.bytes(bytes), note),
          hasExpired: note === "expired",
        };
      });
  const versions = masks.map(({ version, cause, interval, at, restorable }) => ({
    interval: parseInterval(interval) ?? window,
    text: `${cause}d in version ${version}`,
    title: `Rows ${cause}d in version ${version}, at ${format.time(at)}${restorable ? "; can be rolled back" : ""}`,
  }));
  const gaps = missing.map(({ from, to, reason }) => ({
    interval: parseInterval(`${from}/${to}`) ?? window,
    text: reason,
    title: reason,
  }));
  return (
    <div class="lanes">
      {LANES.map(([origin, name, about]) => lane(origin, name, about, files(origin)))}
      {versions.length > 0 && lane("mask", "New versions", "replaced or deleted", versions)}
      {expiredBefore > window.from &&
        lane("expired", "Expired", "no query sees it", [
          {
            interval: { from: window.from, to: expiredBefore },
            text: "expired",
            title: `Rows before ${format.time(expiredBefore)} have expired`,
          },
        ])}
      {gaps.length > 0 && lane("gap", "Unavailable", "at the last check", gaps)}
      <div class="axis" aria-hidden>
        {multiples(step).map((time) => (
          <span style={{ left: `${share(time)}%` }}>{tickLabel(time, step)}</span>
        ))}
      </div>
    </div>
  );
}

type Checked = { rows: number; missing: Missing[]; at: string };

/** Only a query can tell: a segment without a live server can still be read from deep storage. */
function Availability(props: { table: Table; window: Interval; status?: Status; setChecked: (it?: Checked) => void }) {
  const { table, window, status, setChecked } = props;
  const [round, setRound] = useState(0);
  const { value, error, stale } = useLoad(
    async (signal) => {
      setChecked(undefined);
      const query = `SELECT COUNT(*) FROM ${quoted(table.name)} WHERE ${hasTime(table) ? condition(window) : "TRUE"}`;
      if (!round) return undefined;
      const { rows, missing, as_of } = await sql(
        query,
        { allow_partial: true, cache: false, summaries: false },
        signal,
      );
      const checked = { rows: rows[0][0] as number, missing, at: as_of.now };
      return (setChecked(checked), checked);
    },
    [round],
  );
  const down = status?.nodes.filter((it) => /server|ingester/.test(it.role) && (it.state !== "up" || it.problem)) ?? [];
  return (
    <>
      <footer class="toolbar" aria-live="polite">
        <button onClick={() => setRound(round + 1)}>Check availability</button>
        {!round && (
          <span class="muted">
            Asks for every file in view, past caches and summaries, and says why any is unavailable.
          </span>
        )}
        {round > 0 && stale && !error && <span class="muted">Checking…</span>}
        {value && !stale && (
          <>
            <Badge tone={value.missing.length ? "bad" : "good"}>
              {value.missing.length ? "Rows are missing" : "Available"}
            </Badge>
            {format.count(value.rows, "row")} could be read at {format.time(value.at)}.
          </>
        )}
      </footer>
      <Problem error={error} />
      {value && !stale && value.missing.length > 0 && (
        <div class="notice bad" role="alert">
          No node could answer for these intervals:
          <Gaps missing={value.missing} />
          {down.length > 0 && (
            <p>
              {down
                .slice(0, 8)
                .map((it) => `${it.name} is ${it.state.replace("_", " ")}${it.problem ? ` (${it.problem})` : ""}. `)}
              <a href="#cluster">See the cluster.</a>
            </p>
          )}
        </div>
      )}
    </>
  );
}

function Partitions({ status, partitions }: { status: Loaded<Status>; partitions?: Partition[] }) {
  const tail = ({ offsets, lag }: Partition) => offsets.saved - offsets.cut + (lag ?? 0);
  // A round scale, so that the bars are seen to grow, and to shrink at a handoff.
  const longest = 2 ** Math.ceil(Math.log2(Math.max(1, ...(partitions ?? []).map(tail))));
  const bar = ({ offsets: { cut, sealed, saved }, lag }: Partition) => (
    <div class="tail" aria-hidden>
      {Object.entries({ seal: sealed - cut, checkpoint: saved - sealed, lag: lag ?? 0 }).map(([kind, events]) => (
        <span class={kind} style={{ width: `${(100 * events) / longest}%` }} />
      ))}
    </div>
  );
  const legend = (
    <>
      <span class="key seal">cut to sealed</span>
      <span class="key checkpoint">sealed to saved</span>
      <span class="key lag">only in the log</span>
    </>
  );
  return (
    <Card title="Partitions" aside={legend} stale={status.stale}>
      <Problem error={status.error} />
      {partitions && (
        <Grid
          rows={partitions}
          size={16}
          empty="No partitions have been found yet."
          columns={[
            ["Partition", (it) => it.partition],
            ["State", (it) => [<State of={it.state} />, it.reason && <p class="reason">{it.reason}</p>]],
            ["Ingesters", (it) => [it.leader ?? "none", it.follower && <span class="muted">, {it.follower}</span>]],
            ["Cut", (it) => format.number(it.offsets.cut), "number"],
            ["Sealed", (it) => format.number(it.offsets.sealed), "number"],
            ["Saved", (it) => format.number(it.offsets.saved), "number"],
            ["Lag", (it) => format.lag(it.lag), "number"],
            ["Not yet on servers", bar, "wide"],
          ]}
        />
      )}
    </Card>
  );
}

function Segments({
  segments,
  status,
  expiredBefore,
}: {
  segments: Segment[];
  status?: Status;
  expiredBefore: number;
}) {
  const rows = ({ origin, rows, interval }: Segment) => {
    const note = expiryNote(interval, expiredBefore);
    return [
      note && <Badge tone="warn">{note}</Badge>,
      origin === "summary" ? " stands for " : " ",
      format.number(rows),
    ];
  };
  const server = (name: string) => {
    const state = status?.nodes.find((it) => it.name === name)?.state ?? "up";
    return <Badge tone={state === "up" ? "plain" : "bad"}>{state === "up" ? name : `${name}: ${state}`}</Badge>;
  };
  return (
    <Grid
      rows={segments}
      empty="No segments touch this interval."
      columns={[
        ["Interval", (it) => <span title={it.segment}>{format.interval(it.interval)}</span>],
        ["Origin", (it) => <span class={`key ${it.origin}`}>{it.origin}</span>],
        ["Version", (it) => it.version, "number"],
        ["Rows", rows, "number"],
        ["Size", (it) => format.bytes(it.bytes), "number"],
        [
          "Servers",
          (it) =>
            it.servers.length ? it.servers.toSorted().map(server) : <Badge tone="warn">only in deep storage</Badge>,
        ],
        ["Rows hidden by version", (it) => it.overshadowed_by.join(", ") || <span class="muted">–</span>],
      ]}
    />
  );
}
