// From a sample of events to a table.

import { useState } from "preact/hooks";
import { COLUMN_TYPES, call, change } from "../api";
import * as format from "../format";
import { link, useAction, useTables } from "../hooks";
import { inferFromFile, inferFromJson, type Guess, type Inferred } from "../infer";
import { Card, Field, Grid, Problem, Select, Switch } from "../ui";

const SOURCES = ["Kafka topic", "File"] as const;

type Sample = Inferred & { name: string; source?: { kafka: string; topic: string }; file?: string };

const tableName = (from: string) => from.replace(/[^\w-]/g, "_");

export function NewTable() {
  const [from, setFrom] = useState<(typeof SOURCES)[number]>("Kafka topic");
  const [source, setSource] = useState({ kafka: "", topic: "" });
  const [sample, setSample] = useState<Sample>();
  const { busy, error, act } = useAction();
  // Also finds out whether the cluster needs a token, before anything has been typed.
  const tables = useTables();

  const take = (read: () => Promise<Sample>) =>
    act(async () => {
      setSample(undefined);
      const sample = await read();
      if (!sample.events)
        throw new Error(
          sample.unreadable ? "None of the events is a JSON object or a row of CSV." : "It has no events.",
        );
      setSample(sample);
    });
  const readTopic = take(async () => {
    const { events } = await call<{ events: string[] }>("POST", "sample", source);
    return { ...inferFromJson(events), name: tableName(source.topic), source };
  });
  const readFile = (event: Event) => {
    const file = (event.target as HTMLInputElement).files?.[0];
    if (file)
      take(async () => ({ ...(await inferFromFile(file)), name: tableName(file.name.split(".")[0]), file: file.name }))(
        event,
      );
  };
  const input = (name: keyof typeof source, placeholder: string) => (
    <input
      required
      placeholder={placeholder}
      value={source[name]}
      onInput={(event) => setSource({ ...source, [name]: event.currentTarget.value.trim() })}
    />
  );
  return (
    <div class="stack narrow">
      <Card
        title="1. Take a sample"
        aside={<Switch label="Source" value={from} options={SOURCES} onChange={setFrom} />}
      >
        {from === "File" ? (
          <div class="fields">
            <Field label="NDJSON, or CSV with a header">
              <input type="file" onChange={readFile} />
            </Field>
          </div>
        ) : (
          <form class="fields" onSubmit={readTopic}>
            <Field label="Kafka brokers">{input("kafka", "host:9092")}</Field>
            <Field label="Topic">{input("topic", "events")}</Field>
            <button class="primary" disabled={busy}>
              {busy ? "Reading…" : "Read a sample"}
            </button>
          </form>
        )}
        <p class="hint">
          {from === "File"
            ? "The start of the file is read in the browser. "
            : "The broker reads the topic's latest records, which must be JSON objects. "}
          Each event needs a time: in <code>__time</code>, or else in the first field that looks like one.
        </p>
        <Problem error={error ?? tables.error} />
      </Card>
      {sample && <Draft sample={sample} />}
    </div>
  );
}

function Draft({ sample }: { sample: Sample }) {
  const [columns, setColumns] = useState(sample.columns);
  const [settings, setSettings] = useState({ name: sample.name, retention: "", replicas: "2", sort: "nothing" });
  const [created, setCreated] = useState(false);
  const { busy, error, act } = useAction();

  const kept = columns.filter((it) => it.keep);
  const { name, retention, replicas, sort } = settings;
  const spec = {
    name,
    columns: kept.map(({ name, type }) => ({ name, type })),
    source: sample.time === "__time" ? sample.source : { ...sample.source, time_field: sample.time },
    replicas: Number(replicas),
    retention: retention || undefined,
    sort_by: kept.some((it) => it.name === sort) ? [sort] : undefined,
  };
  const create = act(() => change("POST", "tables", spec).then(() => setCreated(true)));
  const edit = (column: Guess, change: Partial<Guess>) =>
    setColumns(columns.map((it) => (it === column ? { ...it, ...change } : it)));
  const setting = (key: keyof typeof settings) => ({
    value: settings[key],
    onInput: (event: Event) => setSettings({ ...settings, [key]: (event.target as HTMLInputElement).value }),
  });
  const isTime = (column: Guess) => column.type === "timestamp";

  if (created) {
    return (
      <div class="notice good" role="status">
        <b>The table {name} exists.</b>{" "}
        {sample.file ? "Load the file, all or nothing, with:" : "It is reading its topic."}
        {sample.file && (
          <pre>{`baton load --url ${location.origin} ${name} '${sample.file.replaceAll("'", "'\\''")}'`}</pre>
        )}
        <p>
          <a href={link("explore", { table: name, range: "All" })}>Explore it</a> or{" "}
          <a href={link("timeline", { table: name })}>watch its timeline</a>.
        </p>
      </div>
    );
  }
  return (
    <>
      <Card title="2. Check the columns" aside={`inferred from ${format.count(sample.events, "event")}`}>
        {sample.unreadable > 0 && (
          <div class="notice warn">{format.number(sample.unreadable)} more could not be read.</div>
        )}
        {sample.untimed > 0 && (
          <div class="notice warn">
            In {format.number(sample.untimed)} of them, <code>{sample.time}</code> is not there as epoch milliseconds or
            RFC 3339. Such events are rejected.
          </div>
        )}
        <Grid
          rows={columns}
          size={100}
          empty=""
          columns={[
            [
              "Keep",
              (it) => (
                <input
                  type="checkbox"
                  aria-label={`Keep ${it.name}`}
                  checked={it.keep}
                  disabled={isTime(it)}
                  onChange={() => edit(it, { keep: !it.keep })}
                />
              ),
            ],
            ["Column", (it) => <code>{it.name}</code>],
            [
              "Type",
              (it) =>
                isTime(it) ? (
                  it.type
                ) : (
                  <Select
                    label={`Type of ${it.name}`}
                    value={it.type}
                    options={COLUMN_TYPES}
                    onChange={(type) => edit(it, { type })}
                  />
                ),
            ],
            [
              "Example",
              (it) => [
                <code class="muted">{it.example.slice(0, 80)}</code>,
                it.note && <p class="reason">{it.note}</p>,
              ],
              "text",
            ],
          ]}
        />
      </Card>
      <Card title="3. Create the table">
        <form class="fields" onSubmit={create}>
          <Field label="Name">
            <input required {...setting("name")} />
          </Field>
          <Field label="Keep rows for">
            <input placeholder="ever, or like 90d" {...setting("retention")} />
          </Field>
          <Field label="Copies">
            <input required type="number" min={1} max={8} {...setting("replicas")} />
          </Field>
          <Field label="Mostly filtered by">
            <Select
              label="Mostly filtered by"
              value={sort}
              options={["nothing", ...kept.filter((it) => !isTime(it)).map((it) => it.name)]}
              onChange={(sort) => setSettings({ ...settings, sort })}
            />
          </Field>
          <button class="primary" disabled={busy}>
            Create table
          </button>
        </form>
        <Problem error={error} />
        <details class="hint">
          <summary>The table file</summary>
          <pre>{JSON.stringify(spec, null, 2)}</pre>
        </details>
      </Card>
    </>
  );
}
