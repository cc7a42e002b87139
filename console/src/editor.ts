// The SQL editor.

import {
  acceptCompletion,
  autocompletion,
  closeBrackets,
  closeCompletion,
  moveCompletionSelection,
  selectedCompletion,
  type CompletionSource,
} from "@codemirror/autocomplete";
import { defaultKeymap, history, historyKeymap } from "@codemirror/commands";
import { SQLDialect } from "@codemirror/lang-sql";
import { HighlightStyle, bracketMatching, syntaxHighlighting, syntaxTree } from "@codemirror/language";
import { setDiagnostics } from "@codemirror/lint";
import { EditorView, keymap, lineNumbers } from "@codemirror/view";
import { tags } from "@lezer/highlight";
import { quoted, type Column } from "./api";

const KEYWORDS =
  `SELECT DISTINCT FROM WHERE GROUP BY HAVING ORDER ASC DESC NULLS FIRST LAST LIMIT OFFSET WITH AS ON USING
  JOIN LEFT RIGHT FULL INNER CROSS UNION ALL INTERSECT EXCEPT AND OR NOT IN IS NULL TRUE FALSE LIKE ILIKE BETWEEN EXISTS
  CASE WHEN THEN ELSE END FILTER OVER PARTITION ROLLUP CUBE GROUPING SETS VALUES EXPLAIN ANALYZE INTERVAL TO SECOND MINUTE
  HOUR DAY MONTH YEAR TIMESTAMP DATE BIGINT DOUBLE VARCHAR BOOLEAN CURRENT_TIMESTAMP CURRENT_DATE`.split(/\s+/);

/** The commonest of docs/reference/sql.md. */
const FUNCTIONS =
  `COUNT SUM AVG MIN MAX ANY_VALUE APPROX_COUNT_DISTINCT APPROX_QUANTILE EARLIEST LATEST STDDEV MEDIAN NOW
  DATE_TRUNC TIME_FLOOR TIME_CEIL TIME_SHIFT TIME_PARSE TIME_FORMAT TIME_EXTRACT TIME_IN_INTERVAL TIMESTAMPADD
  TIMESTAMPDIFF EXTRACT MILLIS_TO_TIMESTAMP TIMESTAMP_TO_MILLIS CAST TRY_CAST COALESCE NULLIF GREATEST LEAST CONCAT LENGTH
  LOWER UPPER SUBSTRING TRIM REPLACE REGEXP_LIKE REGEXP_EXTRACT REGEXP_REPLACE ABS FLOOR CEIL ROUND SAFE_DIVIDE POWER SQRT
  ROW_NUMBER RANK LAG LEAD`.split(/\s+/);

/** `sql` is how a query names it. */
export type Relation = { schema: string; name: string; sql: string; columns: Column[] };

export const identifier = (name: string) =>
  /^[a-z_]\w*$/i.test(name) && !KEYWORDS.includes(name.toUpperCase()) ? name : quoted(name);

/** Offers the columns of the tables that the query names anywhere, since SELECT is written before FROM. */
const complete =
  (relations: () => Relation[]): CompletionSource =>
  (context) => {
    const word = context.matchBefore(/(sys\.|INFORMATION_SCHEMA\.)?\w*/)!;
    const within = syntaxTree(context.state).resolveInner(context.pos, -1).name;
    if ((!word.text && !context.explicit) || /String|Comment|Quoted|Number/.test(within)) return null;
    const text = context.state.doc.toString();
    const tables = relations().map((it) => ({ label: it.sql, detail: "table", boost: it.schema === "druid" ? 1 : -1 }));
    // Columns stay on offer there, for EXTRACT(HOUR FROM __time).
    if (/\b(FROM|JOIN)\s+$/i.test(text.slice(0, word.from))) tables.forEach((it) => (it.boost += 50));
    const named = relations().filter((it) => text.includes(it.name));
    const columns = (named.length ? named : relations().filter((it) => it.schema === "druid")).flatMap(
      (it) => it.columns,
    );
    const options = [
      ...columns.map(({ name, type }) => ({ label: identifier(name), detail: type, boost: 2 })),
      ...tables,
      ...FUNCTIONS.map((label) => ({ label, detail: "function" })),
      ...KEYWORDS.map((label) => ({ label })),
    ];
    return { from: word.from, options };
  };

const colours = HighlightStyle.define([
  { tag: [tags.keyword, tags.null, tags.bool], color: "var(--accent)" },
  { tag: tags.standard(tags.name), color: "var(--function)" },
  { tag: tags.string, color: "var(--good)" },
  { tag: tags.number, color: "var(--warn)" },
  { tag: tags.comment, color: "var(--muted)", fontStyle: "italic" },
]);

const look = EditorView.theme({
  "&.cm-focused": { outline: "none" },
  ".cm-scroller": { font: "13px/1.65 var(--mono)", minHeight: "150px", maxHeight: "40vh" },
  ".cm-content": { padding: "12px 0", caretColor: "var(--text)", minHeight: "150px" },
  ".cm-gutters": { background: "var(--surface)", color: "var(--muted)", border: "none", padding: "0 8px" },
  ".cm-tooltip": {
    background: "var(--surface)",
    border: "1px solid var(--edge)",
    borderRadius: "6px",
    overflow: "hidden",
  },
  ".cm-tooltip.cm-tooltip-autocomplete > ul": { font: "13px var(--mono)", maxHeight: "15em" },
  ".cm-tooltip.cm-tooltip-autocomplete > ul > li": { padding: "4px 10px" },
  ".cm-tooltip-autocomplete ul li[aria-selected]": { background: "var(--wash)", color: "var(--text)" },
  ".cm-completionDetail": { color: "var(--muted)", fontStyle: "normal", float: "right", marginLeft: "2em" },
  ".cm-lintRange-error": {
    background: "color-mix(in srgb, var(--bad) 18%, transparent)",
    textDecoration: "underline wavy var(--bad)",
  },
});

/** Left to itself, Chromium gives what is typed over a selection an inline style, which the page's policy forbids. */
const typeOver = EditorView.domEventHandlers({
  beforeinput({ inputType, data }, view) {
    if (inputType !== "insertText" || data === null || view.state.selection.main.empty) return false;
    view.dispatch(view.state.replaceSelection(data), { userEvent: "input.type", scrollIntoView: true });
    return true;
  },
});

type Hooks = { text: string; relations: () => Relation[]; onRun: () => void; onChange: (text: string) => void };

export function createEditor(host: HTMLElement, { text, relations, onRun, onChange }: Hooks) {
  const [keywords, builtin] = [KEYWORDS, FUNCTIONS].map((words) => words.join(" ").toLowerCase());
  return new EditorView({
    // In a shadow root CodeMirror adopts its styles. Elsewhere it adds a <style>, which the page's policy forbids.
    parent: host.attachShadow({ mode: "open" }),
    doc: text,
    extensions: [
      SQLDialect.define({ keywords, builtin }).language,
      [syntaxHighlighting(colours), look, lineNumbers(), history(), bracketMatching(), closeBrackets(), typeOver],
      // With an option chosen unasked, Enter would take it in place of starting a line.
      autocompletion({ override: [complete(relations)], icons: false, selectOnOpen: false, interactionDelay: 0 }),
      keymap.of([
        { key: "Mod-Enter", run: (view) => (closeCompletion(view), onRun(), true) },
        // Only while something is offered. Otherwise Tab leaves the editor.
        {
          key: "Tab",
          run: (view) =>
            (selectedCompletion(view.state) || moveCompletionSelection(true)(view)) && acceptCompletion(view),
        },
        ...defaultKeymap,
        ...historyKeymap,
      ]),
      EditorView.contentAttributes.of({ "aria-label": "SQL" }),
      EditorView.updateListener.of((update) => update.docChanged && onChange(update.state.doc.toString())),
    ],
  });
}

/** A syntax error says where it is. Of others, take the first use of the name that they complain of. */
function locate({ state: { doc } }: EditorView, message: string) {
  const [text, place] = [doc.toString(), /Line: (\d+), Column: (\d+)/.exec(message)];
  if (place && +place[1] >= 1 && +place[1] <= doc.lines) {
    const line = doc.line(+place[1]);
    const from = line.from + [...line.text].slice(0, +place[2] - 1).join("").length;
    return { from, to: from + /^(\w+|.?)/.exec(text.slice(from))![0].length };
  }
  if (message.includes("found: EOF")) return { from: text.search(/\S*\s*$/), to: text.trimEnd().length };
  const name = /(?:no column|no table|function) ['"]?(?:\w+\.)*(\w+)/.exec(message)?.[1];
  const from = name ? text.search(new RegExp(`\\b${name}\\b`, "i")) : -1;
  return name && from >= 0 ? { from, to: from + name.length } : undefined;
}

/** Underlines what `message` is about, if that can be told. */
export function markError(view: EditorView, message = "") {
  const range = locate(view, message);
  view.dispatch(setDiagnostics(view.state, range ? [{ ...range, severity: "error", message }] : []));
}
