// Adds, renames, widens, drops and indexes the columns of a draft of a table file.

import { useState } from "preact/hooks";
import { COLUMN_TYPES, type ColumnType, type DeclaredColumn, type Table } from "../api";
import { Badge, Card, Grid, Select } from "../ui";

export type Editing = { draft: Table; edit: (changes: Partial<Table>) => void };

/** The types that hold every value of a type, as docs/guides/changing-tables.md lists them. */
function widerTypes(type: ColumnType): ColumnType[] {
  const wider: Partial<Record<ColumnType, ColumnType[]>> = {
    long: ["double", "string"],
    double: ["string"],
    boolean: ["string"],
    date: ["timestamp"],
  };
  return type.endsWith("[]") ? ["json"] : (wider[type] ?? []);
}

/** A column as the draft has it and as it is saved. A new one has only the first, and a dropped one only the second. */
type Row = { column?: DeclaredColumn; saved?: DeclaredColumn };

function pairUp(draft: Table, table: Table): Row[] {
  const named = (name?: string) => table.columns.find((it) => it.name === name);
  // A saved column keeps the `was` of its last renaming, so only one that differs is a new renaming.
  const renamed = ({ name, was }: DeclaredColumn) => (was === named(name)?.was ? undefined : named(was));
  const taken = draft.columns.map(renamed);
  const rows = draft.columns.map((column) => ({
    column,
    saved: renamed(column) ?? (taken.includes(named(column.name)) ? undefined : named(column.name)),
  }));
  const dropped = table.columns.filter((saved) => !rows.some((row) => row.saved === saved));
  return [...rows, ...dropped.map((saved) => ({ saved }))];
}

export function Columns({ draft, table, edit }: Editing & { table: Table }) {
  /** Puts `next` in the place of a column, or removes it. `listedAs` takes its place among sort columns and indexes. */
  const replace = (column: DeclaredColumn, next?: DeclaredColumn, listedAs?: string) => {
    const list = (names?: string[]) => names?.flatMap((it) => (it === column.name ? (listedAs ?? []) : it));
    const columns = draft.columns.flatMap((it) => (it === column ? (next ?? []) : it));
    edit({ columns, sort_by: list(draft.sort_by), indexes: list(draft.indexes) });
  };
  const name = (column: DeclaredColumn, saved?: DeclaredColumn) => (
    <Name
      label={`Name of ${(saved ?? column).name}`}
      value={column.name}
      taken={draft.columns.map((it) => it.name)}
      onChange={(name) =>
        replace(column, { ...column, name, was: name === saved?.name ? saved.was : saved?.name }, name)
      }
    />
  );
  const type = (column: DeclaredColumn, saved?: DeclaredColumn) => {
    const options = saved ? [...new Set([saved.type, ...widerTypes(saved.type), column.type])] : COLUMN_TYPES;
    // A widened column can be neither sorted by nor indexed.
    const change = (type: ColumnType) => replace(column, { ...column, type }, saved ? undefined : column.name);
    if (options.length === 1) return column.type;
    return <Select label={`Type of ${column.name}`} value={column.type} options={options} onChange={change} />;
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
  const dropOrKeep = ({ column, saved }: Row) => {
    const keep = () => edit({ columns: draft.columns.toSpliced(table.columns.indexOf(saved!), 0, saved!) });
    const verb = !column ? "Keep" : saved ? "Drop" : "Remove";
    return (
      <button
        class="quiet"
        aria-label={`${verb} ${(column ?? saved)!.name}`}
        onClick={column ? () => replace(column) : keep}
      >
        {verb}
      </button>
    );
  };
  const isTime = ({ column }: Row) => column?.name === "__time";
  return (
    <Card title="Columns" aside="The table goes on ingesting and answering while it changes.">
      <Grid
        rows={pairUp(draft, table)}
        size={100}
        empty="There are no columns."
        columns={[
          [
            "Column",
            (row) =>
              row.column && !isTime(row) ? name(row.column, row.saved) : <code>{(row.column ?? row.saved)!.name}</code>,
          ],
          ["Type", ({ column, saved }) => (column ? type(column, saved) : saved!.type)],
          ["From", ({ column }) => <code class="muted">{column?.as ?? column?.from}</code>, "text"],
          ["Indexed", (row) => row.column && !isTime(row) && index(row.column.name)],
          ["", (row) => <Changes {...row} />],
          ["", (row) => !isTime(row) && dropOrKeep(row), "number"],
        ]}
      />
      <NewColumn onAdd={(column) => edit({ columns: [...draft.columns, column] })} />
    </Card>
  );
}

/** A name that is empty or taken does not reach the draft, where two columns could then be confused. */
function Name(props: { label: string; value: string; taken: string[]; onChange: (name: string) => void }) {
  const { label, value, taken, onChange } = props;
  const [unfit, setUnfit] = useState<string>();
  const type = (name: string) => {
    const fits = name === value || (name !== "" && !taken.includes(name));
    setUnfit(fits ? undefined : name);
    if (fits) onChange(name);
  };
  return (
    <input
      aria-label={label}
      aria-invalid={unfit !== undefined}
      value={unfit ?? value}
      onInput={(event) => type(event.currentTarget.value)}
      onBlur={() => setUnfit(undefined)}
    />
  );
}

function Changes({ column, saved }: Row) {
  if (!column) return <Badge tone="bad">to be dropped</Badge>;
  if (!saved) return <Badge tone="plain">new</Badge>;
  return (
    <>
      {column.name !== saved.name && <Badge tone="plain">was {saved.name}</Badge>}{" "}
      {column.type !== saved.type && <Badge tone="warn">was {saved.type}</Badge>}
    </>
  );
}

function NewColumn({ onAdd }: { onAdd: (column: DeclaredColumn) => void }) {
  const [column, setColumn] = useState<DeclaredColumn>({ name: "", type: "string" });
  const add = (event: Event) => {
    event.preventDefault();
    onAdd(column);
    setColumn({ ...column, name: "" });
  };
  return (
    <footer>
      <form class="toolbar" onSubmit={add}>
        <input
          required
          aria-label="Name of a new column"
          placeholder="A new column"
          value={column.name}
          onInput={(event) => setColumn({ ...column, name: event.currentTarget.value })}
        />
        <Select
          label="Type of a new column"
          value={column.type}
          options={COLUMN_TYPES}
          onChange={(type) => setColumn({ ...column, type })}
        />
        <button>Add</button>
        <span class="muted">It is null in the rows that are already stored.</span>
      </form>
    </footer>
  );
}
