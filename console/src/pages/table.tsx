// Change a table's definition, replay its rejected events, or drop the table.

import type { ComponentChildren } from "preact";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { ApiError, call, change, readTable, type Table } from "../api";
import * as format from "../format";
import { link, useAction, useLoad } from "../hooks";
import { Rejecting } from "../rejecting";
import { Columns, NOTHING_TYPED, unfinished, type Editing, type Typed } from "../table/columns";
import { Rejected } from "../table/rejected";
import { Rules } from "../table/rules";
import { TableFile, parseTableFile, tableFileText } from "../table-file";
import { Card, Field, OnTable, Problem, Select } from "../ui";

/** The reply to the dry run of an update. `rows` would expire. A count is null if some of its rows cannot be read. */
type Losses = {
  rows: number | null;
  rolled_up_rows?: number | null;
  dropped_columns?: string[];
  widened_columns?: string[];
  dropped_kept_forms?: string[];
  /** The views that read the table, if the update takes a column's name away. */
  views?: string[];
};

/** The edits that have not been saved, by table, with what they began from. They are kept while other pages are shown. */
const unsaved = new Map<string, { table: Table; revision: string; text: string; typed: Typed }>();
addEventListener("beforeunload", (event) => unsaved.size > 0 && event.preventDefault());

export const EditTable = () => (
  <OnTable>{(table, chooser) => <Latest key={table.name} name={table.name} chooser={chooser} />}</OnTable>
);

/** Reads the table once, and again after each change from here, so that a refresh never takes an edit away. */
function Latest({ name, chooser }: { name: string; chooser: ComponentChildren }) {
  const [reads, setReads] = useState({ count: 0, saved: false });
  const { value, error } = useLoad(async (signal) => unsaved.get(name) ?? readTable(name, signal), [reads.count]);
  const readAgain = (saved: boolean) => (unsaved.delete(name), setReads({ count: reads.count + 1, saved }));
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
      {value && <Rules table={value.table} />}
      {value && <Editor key={value.revision} {...value} wasSaved={reads.saved} onDone={readAgain} />}
      <Rejected table={name} />
      {value && <Drop name={name} />}
    </div>
  );
}

/** What must be confirmed of an update. */
function warnings(losses: Losses) {
  const { rows, rolled_up_rows, dropped_columns: dropped, widened_columns: widened, views } = losses;
  const kept = losses.dropped_kept_forms;
  const count = (rows: number | null | undefined, noun: string) =>
    rows === null
      ? `all older ${noun}s, which cannot be counted since some are missing or already hidden`
      : rows && format.count(rows, noun);
  const [expired, rolledUp] = [count(rows, "row"), count(rolled_up_rows, "raw row")];
  return [
    expired && `This expires ${expired}.`,
    rolledUp && `This deletes ${rolledUp}, and leaves only their summaries.`,
    (expired || rolledUp) &&
      "They can be brought back only until the cluster's --expiry-undo has passed, a day by default.",
    dropped?.length && `This drops ${dropped.join(", ")} for good.`,
    widened?.length && `This widens ${widened.join(", ")}, which cannot be undone.`,
    kept?.length && `This ends the summaries of ${kept.join(", ")}, which cannot be undone.`,
    views?.length && `These views read the table, and fail if they use a column whose name goes: ${views.join(", ")}.`,
  ].filter(Boolean);
}

type EditorProps = { table: Table; revision: string; wasSaved: boolean; onDone: (saved: boolean) => void };

/** The text of the table file is the one draft. The forms read it and rewrite it. */
function Editor({ table, revision, wasSaved, onDone }: EditorProps) {
  const [text, setText] = useState(unsaved.get(table.name)?.text ?? tableFileText(table));
  const [typed, setTyped] = useState(unsaved.get(table.name)?.typed ?? NOTHING_TYPED);
  const [counted, setCounted] = useState<{ text: string; losses: Losses }>();
  const { busy, error, act } = useAction();
  const draft = parseTableFile(text);
  // A warning is about the draft that was counted, and confirms no other.
  const losses = counted?.text === text ? counted.losses : undefined;
  const latest = useRef(text);
  const write = (text: string) => (setText((latest.current = text)), setCounted(undefined));
  const edit = (changes: Partial<Table>) => write(tableFileText({ ...draft!, ...changes }));
  const obstacle = draft && unfinished(draft, table, typed);
  const isChanged = text !== tableFileText(table) || !!obstacle;
  useLayoutEffect(() => {
    if (isChanged) unsaved.set(table.name, { table, revision, text, typed });
    else unsaved.delete(table.name);
  }, [text, typed]);

  const path = `tables/${table.name}`;
  // With the revision, the update is refused if somebody else has changed the table since it was read.
  const ifUnchanged = { "If-Match": revision };
  const commit = async () => {
    // A confirmation would also remove a topic that has unread events, of which the dry run says nothing.
    const confirm = JSON.stringify(draft!.source) === JSON.stringify(table.source);
    await change("PUT", `${path}?confirm=${confirm}`, draft, ifUnchanged);
    onDone(true);
  };
  const save = act(async () => {
    const found = await call<Losses>("PUT", `${path}?dry_run=true`, draft, undefined, ifUnchanged);
    if (latest.current !== text) throw new ApiError("conflict", "You edited the table meanwhile, so save it again.");
    if (warnings(found).length) setCounted({ text, losses: found });
    else await commit();
  });
  return (
    <>
      {draft && <Columns {...{ draft, table, edit, typed, setTyped }} />}
      <Card title="Settings">
        {draft && <Settings draft={draft} edit={edit} />}
        <TableFile text={text} onInput={write} />
        <Problem error={error} />
        {error?.code === "invalid_query" && (
          <p class="hint">
            If you have renamed or dropped a column, change the <code>as</code>, <code>deleted</code> or{" "}
            <code>where</code> that reads it in the table file above.
          </p>
        )}
        {losses && (
          <div class="notice warn" role="alert">
            {warnings(losses).join(" ")}
          </div>
        )}
        <footer class="toolbar">
          {losses ? (
            <button class="danger" disabled={busy || !!obstacle} onClick={act(commit)}>
              Save all the same
            </button>
          ) : (
            <button class="primary" disabled={busy || !draft || !isChanged || !!obstacle} onClick={save}>
              Save
            </button>
          )}
          <button
            disabled={!isChanged}
            onClick={() => (write(tableFileText(table)), setTyped(NOTHING_TYPED), onDone(false))}
          >
            Discard changes
          </button>
          <span class="muted" role="status">
            {obstacle ?? (isChanged ? "There are changes to save." : wasSaved && "Saved.")}
          </span>
        </footer>
      </Card>
    </>
  );
}

function Settings({ draft, edit }: Editing) {
  const duration = (label: string, value: string | undefined, set: (value?: string) => void) => (
    <Field label={label}>
      <input
        placeholder="Like 90d. Empty is for ever."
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
  const [counted, setCounted] = useState<{ rows: number; views?: string[]; revision: string }>();
  const [typed, setTyped] = useState("");
  const { busy, error, act } = useAction();
  const count = act(async () => {
    const { revision } = await readTable(name);
    setCounted({ revision, ...(await call<{ rows: number }>("DELETE", `tables/${name}?dry_run=true`)) });
  });
  const drop = act(async () => {
    // With the revision, a table that has taken this name since the count is not dropped.
    await change("DELETE", `tables/${name}`, undefined, { "If-Match": counted!.revision });
    unsaved.delete(name);
    location.hash = link("cluster");
  });
  return (
    <Card title="Drop the table">
      {!!counted?.views?.length && (
        <div class="notice warn" role="alert">
          These views read {name}, and will fail without it: {counted.views.join(", ")}.
        </div>
      )}
      {!counted ? (
        <div class="fields">
          <button disabled={busy} onClick={count}>
            Drop {name}…
          </button>
        </div>
      ) : (
        <form class="fields" onSubmit={drop}>
          <Field
            label={`This drops ${name} and its ${format.count(counted.rows, "row")}, for good. Type its name to go on.`}
          >
            <input value={typed} onInput={(event) => setTyped(event.currentTarget.value)} />
          </Field>
          <button class="danger" disabled={busy || typed !== name}>
            Drop for good
          </button>
          <button type="button" onClick={() => (setCounted(undefined), setTyped(""))}>
            Keep it
          </button>
        </form>
      )}
      <Problem error={error} />
    </Card>
  );
}
