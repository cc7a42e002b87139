// From a topic or a file to a table. The broker infers it, and shows the rows as they would be stored.

import { useState } from "preact/hooks";
import { COLUMN_TYPES, call, change, type Column, type Table, type Value } from "../api";
import { Shown } from "../charts";
import * as format from "../format";
import { link, useAction, useLoad, useSettled, useTables } from "../hooks";
import { TableFile, parseTableFile, tableFileText } from "../table-file";
import { Badge, Card, Field, Grid, Problem, Select, Switch, type GridColumn } from "../ui";

const ORIGINS = ["Kafka topic", "File"] as const;
const RECORD_FORMATS = ["json", "avro", "protobuf"];
const CREDENTIALS_EXAMPLE = "security.protocol=SASL_SSL\nsasl.mechanism=PLAIN\nsasl.username=…\nsasl.password=…";
/** The most of a file that /v1/infer takes. */
const FILE_BYTES = 16 << 20;

/** The parts of a request to /v1/infer that say what to read. */
type Sampled = { source?: object; file?: { name: string; base64: string; cut: boolean } };

type Inferred = {
  table: Table;
  notes: string[];
  columns: Column[];
  rows: Value[][];
  tried: Record<"records" | "stored_rows" | "too_old" | "filtered" | "rejected", number> & {
    all: boolean;
    reasons: { reason: string; records: number }[];
  };
};

type Found = { sampled: Sampled; inferred: Inferred };
type Fields = Record<string, string>;

const withoutEmpty = (fields: Fields) => Object.fromEntries(Object.entries(fields).filter(([, value]) => value));

async function startOf(file: File): Promise<Sampled> {
  const cut = file.size > FILE_BYTES;
  // Parquet and zip both keep their table of contents at the end.
  if (cut && /^(PAR1|PK\x03\x04)/.test(await file.slice(0, 4).text())) {
    throw new Error(`${file.name} is too large to send here. Run: baton load TABLE ${quotedForShell(file.name)}`);
  }
  const reader = new FileReader();
  await new Promise((resolve, reject) => {
    [reader.onload, reader.onerror] = [resolve, () => reject(reader.error)];
    reader.readAsDataURL(file.slice(0, FILE_BYTES));
  });
  return { file: { name: file.name, base64: String(reader.result).split(",")[1] ?? "", cut } };
}

async function inferFromFile(file: File, hints: Fields): Promise<Found> {
  const sampled = await startOf(file);
  return { sampled, inferred: await call("POST", "infer", { ...sampled, hints: withoutEmpty(hints) }) };
}

/** `credentialLines` has a `name=value` on each line. */
async function inferFromTopic(fields: Fields, credentialLines: string, hints: Fields): Promise<Found> {
  const pairs = [...credentialLines.matchAll(/^\s*([^=\s]+)\s*=\s*(.*)$/gm)].map(([, name, value]) => [name, value]);
  const credentials = pairs.length ? Object.fromEntries(pairs) : undefined;
  const registry = fields.format === "json" ? "" : fields.registry;
  const sampled = { source: { ...withoutEmpty({ ...fields, registry }), credentials } };
  const request = { ...sampled, hints: withoutEmpty({ ...hints, fixed_time: "" }) };
  const inferred = await call<Inferred>("POST", "infer", request);
  // No reply shows credentials, but the table needs them.
  inferred.table.source.credentials = credentials;
  return { sampled, inferred };
}

const quotedForShell = (text: string) => `'${text.replaceAll("'", "'\\''")}'`;

export function NewTable() {
  const [origin, setOrigin] = useState<(typeof ORIGINS)[number]>("Kafka topic");
  const [source, setSource] = useState({ kafka: "", topic: "", format: "json", registry: "" });
  const [hints, setHints] = useState({ time_column: "", time_format: "", fixed_time: "", explode: "" });
  const [credentials, setCredentials] = useState("");
  const [file, setFile] = useState<File>();
  const [found, setFound] = useState<Found>();
  const { busy, error, act } = useAction();
  // Also finds out whether the cluster needs a token, before anything has been typed.
  const tables = useTables();

  const read = (file?: File) =>
    act(async () => {
      setFound(undefined);
      setFound(await (origin === "File" ? inferFromFile(file!, hints) : inferFromTopic(source, credentials, hints)));
    });
  const choose = (event: Event) => {
    const chosen = (event.target as HTMLInputElement).files?.[0];
    setFile(chosen);
    if (chosen) read(chosen)(event);
  };
  const input = <T extends Fields>(all: T, set: (all: T) => void, name: keyof T, placeholder: string) => (
    <input
      placeholder={placeholder}
      required={name in source}
      value={all[name]}
      onInput={(event) => set({ ...all, [name]: event.currentTarget.value })}
    />
  );
  return (
    <div class="stack medium">
      <Card
        title="1. Take a sample"
        aside={<Switch label="Source" value={origin} options={ORIGINS} onChange={setOrigin} />}
      >
        <form onSubmit={read(file)}>
          {origin === "File" ? (
            <div class="fields">
              <Field label="Parquet, JSON or CSV. Text may be compressed">
                <input type="file" required onChange={choose} />
              </Field>
            </div>
          ) : (
            <div class="fields">
              <Field label="Kafka brokers">{input(source, setSource, "kafka", "host:9092")}</Field>
              <Field label="Topic">{input(source, setSource, "topic", "events")}</Field>
              <Field label="Records">
                <Select
                  label="Records"
                  value={source.format}
                  options={RECORD_FORMATS}
                  onChange={(format) => setSource({ ...source, format })}
                />
              </Field>
              {source.format !== "json" && (
                <Field label="Schema registry">{input(source, setSource, "registry", "http://host:8081")}</Field>
              )}
            </div>
          )}
          {origin !== "File" && (
            <details class="hint">
              <summary>Credentials, if the cluster's own do not open the topic</summary>
              <textarea
                aria-label="Credentials"
                spellcheck={false}
                rows={4}
                placeholder={CREDENTIALS_EXAMPLE}
                value={credentials}
                onInput={(event) => setCredentials(event.currentTarget.value)}
              />
            </details>
          )}
          <div class="fields">
            <Field label="Time column">{input(hints, setHints, "time_column", "the first that holds times")}</Field>
            <Field label="Time format">{input(hints, setHints, "time_format", "inferred, or like d/M/yyyy")}</Field>
            {origin === "File" && (
              <Field label="Or a fixed time">{input(hints, setHints, "fixed_time", "like 2027-01-04")}</Field>
            )}
            <Field label="A row for each element of">{input(hints, setHints, "explode", "no array")}</Field>
            <button class="primary" disabled={busy}>
              {busy ? "Reading…" : "Read a sample"}
            </button>
          </div>
        </form>
        <Problem error={error ?? tables.error} />
      </Card>
      {found && <Draft {...found} />}
    </div>
  );
}

/** The text of the table file is the one draft. The forms read it and rewrite it. */
function Draft({ sampled, inferred }: Found) {
  const [text, setText] = useState(tableFileText(inferred.table));
  const [isCreated, setCreated] = useState(false);
  const { busy, error, act } = useAction();
  const draft = parseTableFile(text);
  const edit = (changes: Partial<Table>) => setText(tableFileText({ ...draft!, ...changes }));
  // Only these decide what is stored, so typing a name sends no file again.
  const shapeOf = ({ columns, source, retention, chunk }: Partial<Table> = {}) =>
    JSON.stringify({ columns, source, retention, chunk });
  const shape = useSettled(shapeOf(draft));
  const isAsInferred = shape === shapeOf(inferred.table);
  const preview = useLoad(
    async (signal) =>
      isAsInferred
        ? inferred
        : call<Inferred>("POST", "infer", { ...sampled, table: { name: "preview", ...JSON.parse(shape) } }, signal),
    [shape],
  );

  if (isCreated) return <Created name={draft!.name} file={sampled.file?.name} />;
  return (
    <>
      <Card title="2. Check the columns">
        {inferred.notes.length > 0 && (
          <ul class="hint notes">
            {inferred.notes.map((note) => (
              <li>{note}</li>
            ))}
          </ul>
        )}
        {draft && <Columns columns={draft.columns} onChange={(columns) => edit({ columns })} />}
        <TableFile text={text} onInput={setText} />
      </Card>
      <Card
        title="3. The rows, as they would be stored"
        stale={preview.stale}
        aside={preview.value && <Tally {...preview.value} isFile={!!sampled.file} />}
      >
        <Problem error={preview.error} />
        {preview.value && <Rows {...preview.value} isFile={!!sampled.file} />}
      </Card>
      <Card title="4. Create the table">
        <form class="fields" onSubmit={act(() => change("POST", "tables", draft).then(() => setCreated(true)))}>
          <Field label="Name">
            <input
              required
              disabled={!draft}
              value={draft?.name}
              onInput={(it) => edit({ name: it.currentTarget.value })}
            />
          </Field>
          <Field label="Keep rows for">
            <input
              placeholder="Like 90d. Empty is for ever."
              disabled={!draft}
              value={draft?.retention ?? ""}
              onInput={(it) => edit({ retention: it.currentTarget.value || undefined })}
            />
          </Field>
          <button class="primary" disabled={busy || !draft}>
            Create table
          </button>
        </form>
        <Problem error={error} />
      </Card>
    </>
  );
}

function Columns({ columns, onChange }: { columns: Table["columns"]; onChange: (columns: Table["columns"]) => void }) {
  const type = (column: Column) => (
    <Select
      label={`Type of ${column.name}`}
      value={column.type}
      options={COLUMN_TYPES}
      // A format belongs to the type that it was found for.
      onChange={(type) => onChange(columns.map((it) => (it === column ? { ...it, type, format: undefined } : it)))}
    />
  );
  const remove = (column: Column) => (
    <button
      class="quiet"
      aria-label={`Remove ${column.name}`}
      onClick={() => onChange(columns.filter((it) => it !== column))}
    >
      Remove
    </button>
  );
  return (
    <Grid
      rows={columns}
      size={100}
      empty="There are no columns."
      columns={[
        ["Column", (it) => <code>{it.name}</code>],
        ["Type", (it) => (it.name === "__time" ? it.type : type(it))],
        ["From", (it) => <code class="muted">{it.from}</code>],
        ["Format", (it) => <code class="muted">{it.format}</code>],
        ["", (it) => it.name !== "__time" && remove(it), "number"],
      ]}
    />
  );
}

type Previewed = Inferred & { isFile: boolean };

const Tally = ({ tried: { records, all, stored_rows, too_old, filtered, rejected }, isFile }: Previewed) => (
  <>
    {!all && (isFile ? "The first " : "The latest ")}
    {format.count(records, "record")} gave {format.count(stored_rows, "row")}
    {filtered > 0 && `, and ${format.number(filtered)} gave none`}
    {too_old > 0 && <Badge tone="bad">{format.number(too_old)} too old</Badge>}
    {rejected > 0 && <Badge tone="bad">{format.number(rejected)} rejected</Badge>}
    {!rejected && !too_old && <Badge tone="good">None rejected</Badge>}
  </>
);

function Rows({ columns, rows, tried, isFile }: Previewed) {
  const column = ({ name, type }: Column, i: number): GridColumn<Value[]> => [
    name,
    (row) => <Shown value={typeof row[i] === "string" ? format.shortened(row[i]) : row[i]} />,
    type === "long" || type === "double" ? "number" : undefined,
  ];
  return (
    <>
      {tried.too_old > 0 && (
        <div class="notice warn" role="alert">
          The table would not keep {format.count(tried.too_old, "row")} of these
          {isFile && ", so loading the file would fail"}. Lengthen or clear “Keep rows for”.
        </div>
      )}
      {tried.reasons.map(({ reason, records }) => (
        <div class="notice warn" role="alert">
          {format.count(records, "record")} would be rejected: <code>{reason}</code>
        </div>
      ))}
      <Grid rows={rows} size={10} empty="No row would be stored." columns={columns.map(column)} />
    </>
  );
}

function Created({ name, file }: { name: string; file?: string }) {
  return (
    <div class="notice good" role="status">
      <b>The table {name} exists.</b> {file ? "Load the file, all or nothing, with:" : "It is reading its topic."}
      {file && <pre>{`baton load --url ${location.origin} ${name} ${quotedForShell(file)}`}</pre>}
      <p>
        <a href={link("explore", { table: name, range: "All" })}>Explore it</a> or{" "}
        <a href={link("timeline", { table: name })}>watch its timeline</a>.
      </p>
    </div>
  );
}
