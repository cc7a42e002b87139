// Change a table's definition, or drop the table.

import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import { COLUMN_TYPES, call, change, readTable, type ColumnType, type Table } from "../api";
import * as format from "../format";
import { link, useAction, useLoad } from "../hooks";
import { Rejecting } from "../rejecting";
import { TableFile, parseTableFile, tableFileText } from "../table-file";
import { Card, Field, Grid, OnTable, Problem, Select } from "../ui";

/** The reply to the dry run of an update: the rows that it would expire, and those that it would roll up. */
type Losses = { rows: number; rolled_up_rows?: number };

export const EditTable = () => (
  <OnTable>{(table, chooser) => <Latest key={table.name} name={table.name} chooser={chooser} />}</OnTable>
);

/** Reads the table once, and again after each change from here, so that a refresh never takes an edit away. */
function Latest({ name, chooser }: { name: string; chooser: ComponentChildren }) {
  const [reads, setReads] = useState({ count: 0, saved: false });
  const { value, error } = useLoad((signal) => readTable(name, signal), [reads.count]);
  const readAgain = (saved: boolean) => setReads({ count: reads.count + 1, saved });
  return (
    <div class="stack narrow">
      <div class="toolbar">
        {chooser}
        <span class="toolbar end">
          {["Explore", "Timeline", "Tuning"].map((page) => (
            <a href={link(page.toLowerCase(), { table: name })}>{page}</a>
          ))}
        </span>
      </div>
      <Rejecting table={name} />
      <Problem error={error} />
      {value && <Editor key={value.revision} {...value} wasSaved={reads.saved} onDone={readAgain} />}
      {value && <Drop name={name} />}
    </div>
  );
}

type EditorProps = { table: Table; revision: string; wasSaved: boolean; onDone: (saved: boolean) => void };

/** The text of the table file is the one draft. The forms read it and rewrite it. */
function Editor({ table, revision, wasSaved, onDone }: EditorProps) {
  const [text, setText] = useState(tableFileText(table));
  const [losses, setLosses] = useState<Losses>();
  const { busy, error, act } = useAction();
  const draft = parseTableFile(text);
  const write = (text: string) => (setText(text), setLosses(undefined));
  const edit = (changes: Partial<Table>) => write(tableFileText({ ...draft!, ...changes }));
  const isChanged = text !== tableFileText(table);

  const path = `tables/${table.name}`;
  // With the revision, the update is refused if somebody else has changed the table since it was read.
  const commit = () => change("PUT", `${path}?confirm=true`, draft, { "If-Match": revision }).then(() => onDone(true));
  const save = act(async () => {
    const found = await call<Losses>("PUT", `${path}?dry_run=true`, draft);
    if (found.rows || found.rolled_up_rows) setLosses(found);
    else await commit();
  });
  return (
    <>
      {draft && <Columns draft={draft} saved={table} edit={edit} />}
      <Card title="Settings">
        {draft && <Settings draft={draft} edit={edit} />}
        <TableFile text={text} onInput={write} />
        <Problem error={error} />
        {losses && (
          <div class="notice warn" role="alert">
            {losses.rows > 0 && `This expires ${format.count(losses.rows, "row")}. `}
            {!!losses.rolled_up_rows &&
              `This deletes ${format.count(losses.rolled_up_rows, "raw row")}, and leaves only their summaries. `}
            They can be brought back only until the cluster's <code>--expiry-undo</code> has passed, a day by default.
          </div>
        )}
        <footer class="toolbar">
          {losses ? (
            <button class="danger" disabled={busy} onClick={act(commit)}>
              Save all the same
            </button>
          ) : (
            <button class="primary" disabled={busy || !draft || !isChanged} onClick={save}>
              Save
            </button>
          )}
          <button disabled={!isChanged} onClick={() => (write(tableFileText(table)), onDone(false))}>
            Discard changes
          </button>
          <span class="muted" role="status">
            {isChanged ? "There are changes to save." : wasSaved && "Saved."}
          </span>
        </footer>
      </Card>
    </>
  );
}

type Editing = { draft: Table; edit: (changes: Partial<Table>) => void };

function Columns({ draft, saved, edit }: Editing & { saved: Table }) {
  const [added, setAdded] = useState({ name: "", type: "string" as ColumnType });
  const add = (event: Event) => {
    event.preventDefault();
    edit({ columns: [...draft.columns, added] });
    setAdded({ ...added, name: "" });
  };
  const indexes = draft.indexes ?? [];
  const index = (name: string) => (
    <input
      type="checkbox"
      aria-label={`Index ${name}`}
      checked={indexes.includes(name)}
      onChange={() =>
        edit({ indexes: indexes.includes(name) ? indexes.filter((it) => it !== name) : [...indexes, name] })
      }
    />
  );
  const remove = (name: string) => (
    <button class="quiet" onClick={() => edit({ columns: draft.columns.filter((it) => it.name !== name) })}>
      Remove
    </button>
  );
  return (
    <Card title="Columns" aside="A new column is null in the rows that are already stored.">
      <Grid
        rows={draft.columns}
        size={100}
        empty="There are no columns."
        columns={[
          ["Column", (it) => <code>{it.name}</code>],
          ["Type", (it) => it.type],
          ["Indexed", (it) => it.name !== "__time" && index(it.name)],
          ["", ({ name }) => !saved.columns.some((it) => it.name === name) && remove(name), "number"],
        ]}
      />
      <footer>
        <form class="toolbar" onSubmit={add}>
          <input
            required
            aria-label="Name of a new column"
            placeholder="A new column"
            value={added.name}
            onInput={(event) => setAdded({ ...added, name: event.currentTarget.value })}
          />
          <Select
            label="Type of a new column"
            value={added.type}
            options={COLUMN_TYPES}
            onChange={(type) => setAdded({ ...added, type })}
          />
          <button>Add</button>
        </form>
      </footer>
    </Card>
  );
}

function Settings({ draft, edit }: Editing) {
  const duration = (label: string, value: string | undefined, set: (value?: string) => void) => (
    <Field label={label}>
      <input
        placeholder="ever, or like 90d"
        value={value ?? ""}
        onInput={(it) => set(it.currentTarget.value || undefined)}
      />
    </Field>
  );
  const { keep } = draft;
  return (
    <div class="fields">
      {duration("Keep rows for", draft.retention, (retention) => edit({ retention }))}
      {duration("Keep raw rows for", keep?.raw, (raw) => edit({ keep: { ...keep, raw } }))}
      {duration("Keep them on servers for", keep?.local, (local) => edit({ keep: { ...keep, local } }))}
      <Field label="Copies">
        <input
          type="number"
          min={1}
          max={8}
          value={draft.replicas}
          onChange={(event) => edit({ replicas: Number(event.currentTarget.value) })}
        />
      </Field>
      <Field label="Tuning">
        <Select
          label="Tuning"
          value={draft.tuning ?? "auto"}
          options={["auto", "off"]}
          onChange={(tuning) => edit({ tuning })}
        />
      </Field>
    </div>
  );
}

function Drop({ name }: { name: string }) {
  const [rows, setRows] = useState<number>();
  const [typed, setTyped] = useState("");
  const { busy, error, act } = useAction();
  const count = act(async () => setRows((await call<Losses>("DELETE", `tables/${name}?dry_run=true`)).rows));
  const drop = act(async () => {
    await change("DELETE", `tables/${name}`);
    location.hash = link("cluster");
  });
  return (
    <Card title="Drop the table">
      {rows === undefined ? (
        <div class="fields">
          <button disabled={busy} onClick={count}>
            Drop {name}…
          </button>
        </div>
      ) : (
        <form class="fields" onSubmit={drop}>
          <Field label={`This drops ${name} and its ${format.count(rows, "row")}, for good. Type its name to go on.`}>
            <input value={typed} onInput={(event) => setTyped(event.currentTarget.value)} />
          </Field>
          <button class="danger" disabled={busy || typed !== name}>
            Drop for good
          </button>
          <button type="button" onClick={() => (setRows(undefined), setTyped(""))}>
            Keep it
          </button>
        </form>
      )}
      <Problem error={error} />
    </Card>
  );
}
