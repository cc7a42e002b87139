// Write SQL, and see its answer with how fresh and how complete it is.

import type { EditorView } from "@codemirror/view";
import { useEffect, useRef, useState } from "preact/hooks";
import { get, isNumber, rolesOf, type Table, longSql, sql, type Answer, type ColumnType } from "../api";
import { AnswerChart } from "../answer-chart";
import { Margin, Shown } from "../charts";
import { createEditor, identifier, markError, type Relation } from "../editor";
import { download } from "../export";
import * as format from "../format";
import { useExact, useLoad } from "../hooks";
import { useRunningQuery } from "../running-query";
import { isStatement, useStatement, type Doubt, type Outcome, type Result } from "../statement";
import { Check, Empty, Estimated, Grid, Partial, Problem, Quality, Staleness, Switch, type GridColumn } from "../ui";

const VIEWS = ["Table", "Chart", "Plan", "Offsets"] as const;

/** A view has a `definition`, and a table its file. */
type Described = Relation & { definition?: string; table?: Table };

async function loadRelations(signal: AbortSignal) {
  const types: Record<string, ColumnType> = { BIGINT: "long", VARCHAR: "string" };
  const query = "SELECT TABLE_SCHEMA, TABLE_NAME, COLUMN_NAME, DATA_TYPE FROM INFORMATION_SCHEMA.COLUMNS";
  const found = new Map<string, Relation>();
  for (const [schema, name, column, type] of (await sql(query, {}, signal)).rows as string[][]) {
    const named = schema === "druid" ? identifier(name) : `${schema}.${name}`;
    if (!found.has(named)) found.set(named, { schema, name, sql: named, columns: [] });
    found.get(named)!.columns.push({ name: column, type: types[type] ?? type.toLowerCase() });
  }
  const views = await sql("SELECT TABLE_NAME, VIEW_DEFINITION FROM INFORMATION_SCHEMA.VIEWS", {}, signal);
  const definitions = new Map(views.rows as [string, string][]);
  const tables = new Map((await get<Table[]>("tables", signal)).map((it) => [it.name, it]));
  return [...found.values()].map((it): Described =>
    it.schema === "druid" ? { ...it, definition: definitions.get(it.name), table: tables.get(it.name) } : it,
  );
}

function example(relations: Described[]) {
  const table = relations.find((it) => it.table && it.columns.some(({ name }) => name === "__time"));
  if (!table) return "SELECT * FROM sys.nodes";
  const key = table.columns.find((it) => it.type === "string");
  return [
    `SELECT FLOOR(__time TO MINUTE) AS "minute", ${key ? `${identifier(key.name)}, ` : ""}COUNT(*) AS n`,
    `FROM ${table.sql}`,
    "WHERE __time >= NOW() - INTERVAL '1' HOUR",
    `GROUP BY 1${key ? ", 2" : ""}`,
    "ORDER BY 1 DESC",
  ].join("\n");
}

export function Query() {
  const statement = useStatement();
  const [definitions, setDefinitions] = useState(0);
  useEffect(() => void (statement.result && setDefinitions((count) => count + 1)), [statement.result]);
  const schema = useLoad(loadRelations, [definitions]);
  const queried = useRunningQuery();
  const { running, progress } = queried;
  const outcome: Outcome = statement.result || statement.error ? statement : queried;
  const [partial, setPartial] = useState(false);
  const [estimate, setEstimate] = useState(true);
  const [cache, setCache] = useState(true);
  const [long, setLong] = useState(false);
  const host = useRef<HTMLDivElement>(null);
  const editor = useRef<EditorView>(null!);

  function run() {
    if (statement.isRunning) return;
    const text = editor.current.state.doc.toString();
    markError(editor.current);
    if (isStatement(text)) return (queried.dismiss(), statement.run(text));
    statement.dismiss();
    queried.run(text, long ? "long" : { allow_partial: partial, cache, estimate });
  }

  // The editor outlives a render, so it reaches the present state through this.
  const latest = useRef({ run, relations: [] as Relation[] });
  latest.current = { run, relations: schema.value ?? [] };
  useEffect(() => {
    editor.current = createEditor(host.current!, {
      text: sessionStorage.getItem("query") ?? "",
      relations: () => latest.current.relations,
      onRun: () => latest.current.run(),
      onChange: (text) => sessionStorage.setItem("query", text),
    });
    editor.current.focus();
    return () => editor.current.destroy();
  }, []);
  useEffect(() => {
    if (queried.text === editor.current.state.doc.toString()) markError(editor.current, queried.error?.message);
  }, [queried.error]);
  useEffect(() => statement.error && void markError(editor.current, statement.error.message), [statement.error]);
  const insert = (text: string) => editor.current.dispatch(editor.current.state.replaceSelection(text));
  useEffect(() => {
    if (schema.value && sessionStorage.getItem("query") === null) insert(example(schema.value));
  }, [schema.value]);

  return (
    <div class="query">
      <div class="stack">
        <section class="card editor" aria-label="Editor">
          <div ref={host} />
          <footer class="toolbar">
            <button class="primary" disabled={statement.isRunning} onClick={run}>
              Run <kbd>{navigator.userAgent.includes("Mac") ? "⌘" : "Ctrl"} ↵</kbd>
            </button>
            <Check label="Allow an estimate" value={estimate} onChange={setEstimate} />
            <Check label="Allow a partial answer" value={partial} onChange={setPartial} />
            <Check label="Use caches" value={cache} onChange={setCache} />
            <Check label="Let it take hours" value={long} onChange={setLong} />
            {running && progress !== undefined && <progress aria-label="Progress" value={progress} />}
            {(running || statement.isRunning) && (
              <button class="end" onClick={() => (running ? running.abort() : statement.cancel())}>
                Cancel
              </button>
            )}
          </footer>
        </section>
        {statement.doubt && <InDoubt {...statement.doubt} onRepeat={statement.run} onForget={statement.forget} />}
        <Problem error={outcome.error ?? schema.error} />
        {outcome.result ? (
          <Answered first={outcome.result} stale={!!running} />
        ) : (
          !outcome.error && (
            <Empty>
              {running || statement.isRunning
                ? "Running…"
                : "Run a query to see its answer. Ctrl+Space completes a name."}
            </Empty>
          )
        )}
      </div>
      <Schema relations={schema.value ?? []} onPick={(name) => (insert(name), editor.current.focus())} />
    </div>
  );
}

function InDoubt(props: Doubt & { onRepeat: (text: string) => void; onForget: () => void }) {
  const { text, why, refused, onRepeat, onForget } = props;
  return (
    <div class="notice bad" role="alert">
      {refused && <b>The new statement was not run. </b>}
      {why}, so it may or may not have taken effect. Send it again, and it takes effect exactly once. Until then no
      other statement runs.
      <pre tabIndex={0}>{text}</pre>
      <span class="toolbar">
        <button onClick={() => onRepeat(text)}>Send it again</button>
        <button onClick={onForget}>Forget it</button>
      </span>
    </div>
  );
}

function Schema({ relations, onPick }: { relations: Described[]; onPick: (name: string) => void }) {
  const group = (title: string, members: Described[]) =>
    members.length > 0 && (
      <>
        <h2>{title}</h2>
        {members.map((relation, i) => (
          <details open={relation.table && i === 0}>
            <summary>{relation.sql}</summary>
            {relation.definition && <pre tabIndex={0}>{relation.definition}</pre>}
            {relation.columns.map(({ name, type }) => (
              <button onClick={() => onPick(identifier(name))}>
                <span>{name}</span>
                <span class="muted">
                  {[...(relation.table ? rolesOf(relation.table, name) : []), type].join(" · ")}
                </span>
              </button>
            ))}
          </details>
        ))}
      </>
    );
  return (
    <aside class="card schema" aria-label="Schema">
      {group(
        "Tables",
        relations.filter((it) => it.schema === "druid" && it.definition === undefined),
      )}
      {group(
        "Views",
        relations.filter((it) => it.definition !== undefined),
      )}
      {group(
        "System",
        relations.filter((it) => it.schema === "sys"),
      )}
    </aside>
  );
}

/** What an estimate says of the groups that it may lack. */
function caveats({ columns, rows, estimate }: Answer) {
  const certain = estimate?.certain_rows;
  if (certain != null)
    return `The first ${format.number(certain)} of ${format.count(rows.length, "row")} are certain to belong.`;
  const unseen = estimate?.unseen?.flatMap((bounds, i) =>
    bounds ? `${columns[i].name} from ${format.range(bounds)}` : [],
  );
  return unseen && `Rare groups may be missing${unseen.length ? `, each with ${unseen.join(" and ")}` : ""}.`;
}

/** If the `first` result is an estimate, the exact one takes its place once that has been asked for and has come. */
function Answered({ first, stale }: { first: Result; stale: boolean }) {
  const exact = useExact<Result>(first);
  const { text, answer, ms } = exact.value ?? first;
  const askExactly = () =>
    exact.start(async (onProgress, signal) => {
      const started = performance.now();
      return { text, answer: await longSql(text, {}, onProgress, signal), ms: performance.now() - started };
    });
  const [chosen, setView] = useState<(typeof VIEWS)[number]>("Table");
  const view = isStatement(text) ? "Table" : chosen;
  const { columns, rows, stats, as_of } = answer;
  const cells = columns.map((column, i): GridColumn<number> => [
    column.name,
    (row) => (
      <>
        <Shown value={rows[row][i]} />
        <Margin of={rows[row][i]} bounds={answer.bounds?.[row][i]} />
      </>
    ),
    isNumber(column) ? "number" : "verbatim",
  ]);
  return (
    <section class={stale ? "card stale" : "card"} aria-label="Answer">
      <header>
        {!isStatement(text) && <Switch label="View" value={view} options={VIEWS} onChange={setView} />}
        <div class="aside">
          <button onClick={() => download(answer, "csv")}>Export CSV</button>
          <button onClick={() => download(answer, "ndjson")}>Export NDJSON</button>
        </div>
      </header>
      <p class="facts" role="status">
        <Quality {...answer} />
        <span>
          <b>{format.count(rows.length, "row")}</b> in {format.duration(ms)}
        </span>
        {stats.rows_read !== null && stats.nodes !== null && (
          <span>
            read {format.count(stats.rows_read, "row")} on {format.count(stats.nodes, "node")}
          </span>
        )}
        <span>
          as of {format.time(as_of.now)}, version {as_of.version}
        </span>
      </p>
      <Partial missing={answer.missing} />
      <Staleness stale={answer.stale} />
      {!answer.exact && (
        <Estimated
          confidence={answer.confidence}
          progress={exact.progress}
          onExact={askExactly}
          onCancel={exact.cancel}
        >
          {caveats(answer)}
        </Estimated>
      )}
      <Problem error={exact.error} />
      {view === "Table" && <Grid key={answer} rows={[...rows.keys()]} columns={cells} size={100} empty="No rows." />}
      {view === "Chart" && <AnswerChart key={text} answer={answer} text={text} />}
      {view === "Plan" && <Plan text={text} estimate={!answer.exact} />}
      {view === "Offsets" && <Offsets answer={answer} />}
    </section>
  );
}

function Plan({ text, estimate }: { text: string; estimate: boolean }) {
  const { value, error } = useLoad(
    (signal) => sql(`EXPLAIN ${text.replace(/^\s*EXPLAIN( ANALYZE)?/i, "")}`, { estimate }, signal),
    [text, estimate],
  );
  return error ? <Problem error={error} /> : <pre tabIndex={0}>{value?.rows.join("\n")}</pre>;
}

function Offsets({ answer }: { answer: Answer }) {
  const rows = Object.entries(answer.as_of.offsets).flatMap(([table, offsets]) =>
    Object.entries(offsets).map(([partition, offset]) => ({ table, partition, offset })),
  );
  return (
    <Grid
      rows={rows}
      empty="The query read no stream, or a row filter hides its offsets."
      columns={[
        ["Table", (it) => it.table],
        ["Partition", (it) => it.partition, "number"],
        ["Counts the events below offset", (it) => format.number(it.offset), "number"],
      ]}
    />
  );
}
