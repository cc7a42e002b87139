// Adds, renames, widens, drops and indexes the columns of a draft of a table file.

import { useEffect } from "preact/hooks";
import { COLUMN_TYPES, rolesOf, type ColumnType, type DeclaredColumn, type Table } from "../api";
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

/** What has been typed and is not in the draft: names that do not fit, by their columns' names there, and a new column. */
export type Typed = { unfit: Map<string, string>; added: DeclaredColumn };
export const NOTHING_TYPED: Typed = { unfit: new Map(), added: { name: "", type: "string" } };

/** Why a column cannot have a name, if it cannot. A new column would be taken for a dropped one of the same name. */
function objection(name: string, rows: Row[], own?: Row) {
  if (!name.trim()) return "A column needs a name.";
  if (rows.some((it) => it.column?.name === name && it.column !== own?.column))
    return `There is a column ${name} already.`;
  if (!own?.saved && rows.some((it) => !it.column && it.saved!.name === name)) {
    return `Save the dropping of ${name} before you add another column of that name.`;
  }
  // The table file could not tell the two columns apart.
  if (own?.saved && rows.some((it) => it.saved !== own.saved && it.saved?.name === name)) {
    return `Save the dropping or renaming of ${name} before you give another column that name.`;
  }
}

/** Why the draft is not what the page shows, and so must not be saved, if it is not. */
export function unfinished(draft: Table, table: Table, { unfit, added }: Typed) {
  const rows = pairUp(draft, table);
  const row = rows.find(({ column }) => column && unfit.has(column.name));
  if (row) return objection(unfit.get(row.column!.name)!, rows, row);
  if (added.name) return objection(added.name, rows) ?? `Add the column ${added.name}, or clear its name.`;
}

/** Puts `item` back into a list, behind the last of those that came `before` it. */
const putBack = <T,>(list: T[], item: T, before: (T | undefined)[]) =>
  list.toSpliced(list.findLastIndex((it) => before.includes(it)) + 1, 0, item);

/** The draft's sort columns and indexes, with a column under this `name` wherever it was when it was `saved`. */
function listedAgain(draft: Table, table: Table, saved: DeclaredColumn, name: string) {
  const rows = pairUp(draft, table);
  const nameNow = (former: string) => rows.find((it) => it.saved?.name === former)?.column?.name;
  const restored = (now?: string[], former: string[] = []) =>
    former.includes(saved.name) && !now?.includes(name)
      ? putBack(now ?? [], name, former.slice(0, former.indexOf(saved.name)).map(nameNow))
      : now;
  return { sort_by: restored(draft.sort_by, table.sort_by), indexes: restored(draft.indexes, table.indexes) };
}

export function Columns(props: Editing & { table: Table; typed: Typed; setTyped: (typed: Typed) => void }) {
  const { draft, table, edit, typed, setTyped } = props;
  const rows = pairUp(draft, table);
  const setUnfit = ({ name }: DeclaredColumn, text?: string) => {
    const unfit = new Map([...typed.unfit].filter(([it]) => it !== name));
    setTyped({ ...typed, unfit: text === undefined ? unfit : unfit.set(name, text) });
  };
  /** Puts `next` in the place of a column, or removes it. `listedAs` takes its place among sort columns and indexes. */
  const replace = (column: DeclaredColumn, next?: DeclaredColumn, listedAs?: string) => {
    const list = (names?: string[]) => names?.flatMap((it) => (it === column.name ? (listedAs ?? []) : it));
    const columns = draft.columns.flatMap((it) => (it === column ? (next ?? []) : it));
    if (next?.name !== column.name) setUnfit(column);
    const renamed = (name: string) => (name === column.name && next ? next.name : name);
    const dedupe = draft.dedupe && { ...draft.dedupe, by: draft.dedupe.by.map(renamed) };
    const [tenant, version] = [draft.tenant, draft.version].map((it) => it && renamed(it));
    const key = draft.key?.map(renamed);
    edit({ columns, dedupe, tenant, key, version, sort_by: list(draft.sort_by), indexes: list(draft.indexes) });
  };
  const name = (column: DeclaredColumn, saved?: DeclaredColumn) => (
    <Name
      label={`Name of ${(saved ?? column).name}`}
      value={column.name}
      unfit={typed.unfit.get(column.name)}
      setUnfit={(text) => setUnfit(column, text)}
      objection={(name) => objection(name, rows, { column, saved })}
      onChange={(name) =>
        replace(column, { ...column, name, was: name === saved?.name ? saved.was : saved?.name }, name)
      }
    />
  );
  const type = (column: DeclaredColumn, saved?: DeclaredColumn) => {
    const options = saved ? [...new Set([saved.type, ...widerTypes(saved.type), column.type])] : COLUMN_TYPES;
    // A widened column can be neither sorted by nor indexed.
    const change = (type: ColumnType) => {
      if (type !== saved?.type) return replace(column, { ...column, type }, saved ? undefined : column.name);
      const columns = draft.columns.map((it) => (it === column ? { ...column, type } : it));
      edit({ columns, ...listedAgain(draft, table, saved, column.name) });
    };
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
    const keep = () => {
      const earlier = table.columns.slice(0, table.columns.indexOf(saved!));
      const before = rows.filter((it) => earlier.includes(it.saved!)).map((it) => it.column);
      edit({ columns: putBack(draft.columns, saved!, before), ...listedAgain(draft, table, saved!, saved!.name) });
    };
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
        rows={rows}
        size={100}
        empty="There are no columns."
        columns={[
          [
            "Column",
            (row) =>
              row.column && !isTime(row) ? name(row.column, row.saved) : <code>{(row.column ?? row.saved)!.name}</code>,
          ],
          ["Type", ({ column, saved }) => (column ? type(column, saved) : saved!.type)],
          ["Role", ({ column }) => column && rolesOf(draft, column.name).join(", ")],
          ["From", ({ column }) => <code class="muted">{column?.as ?? column?.from}</code>, "text"],
          ["Indexed", (row) => row.column && !isTime(row) && index(row.column.name)],
          ["", (row) => <Changes {...row} />],
          ["", (row) => !isTime(row) && dropOrKeep(row), "number"],
        ]}
      />
      <NewColumn
        column={typed.added}
        objection={typed.added.name && objection(typed.added.name, rows)}
        setColumn={(added) => setTyped({ ...typed, added })}
        onAdd={(column) => edit({ columns: [...draft.columns, column] })}
      />
    </Card>
  );
}

/** A name that is empty or taken does not reach the draft, where two columns could then be confused. */
function Name(props: {
  label: string;
  value: string;
  unfit?: string;
  setUnfit: (name?: string) => void;
  objection: (name: string) => string | undefined;
  onChange: (name: string) => void;
}) {
  const { label, value, unfit, setUnfit, objection, onChange } = props;
  const type = (name: string) => {
    const fits = name === value || !objection(name);
    setUnfit(fits ? undefined : name);
    if (fits) onChange(name);
  };
  const why = unfit === undefined ? undefined : objection(unfit);
  // The name may become free, when the column that had it is renamed.
  useEffect(() => void (unfit !== undefined && !why && type(unfit)), [why]);
  return (
    <>
      <input
        aria-label={label}
        aria-invalid={unfit !== undefined}
        value={unfit ?? value}
        onInput={(event) => type(event.currentTarget.value)}
      />
      {why && <p class="reason">{why}</p>}
    </>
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

function NewColumn(
  props: { column: DeclaredColumn; objection?: string } & Record<
    "setColumn" | "onAdd",
    (column: DeclaredColumn) => void
  >,
) {
  const { column, objection, setColumn, onAdd } = props;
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
        <button disabled={!!objection}>Add</button>
        <span class={objection ? "reason" : "muted"}>
          {objection || "It is null in the rows that are already stored."}
        </span>
      </form>
    </footer>
  );
}
