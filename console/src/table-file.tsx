// A table file as text that can be edited.

import type { Table } from "./api";

/** A column or a summary on each line, as `baton table show` prints it. */
export function tableFileText(table: object) {
  const field = ([name, value]: [string, unknown]) =>
    Array.isArray(value) && value.some((it) => typeof it === "object")
      ? `  "${name}": [\n${value.map((it) => `    ${JSON.stringify(it)}`).join(",\n")}\n  ]`
      : `  "${name}": ${JSON.stringify(value)}`;
  const fields = Object.entries(table).filter(([, value]) => value !== undefined);
  return `{\n${fields.map(field).join(",\n")}\n}`;
}

/** Checks only as much as the forms need. The broker judges the rest. */
export function parseTableFile(text: string): Table | undefined {
  try {
    const table = JSON.parse(text);
    const isColumn = (it: Table["columns"][0]) => typeof it.name === "string" && typeof it.type === "string";
    return table.columns.every(isColumn) && Array.isArray(table.indexes ?? []) ? table : undefined;
  } catch {
    return undefined;
  }
}

export function TableFile({ text, onInput }: { text: string; onInput: (text: string) => void }) {
  return (
    <details class="hint">
      <summary>The table file, which has every setting</summary>
      <textarea
        aria-label="The table file"
        spellcheck={false}
        rows={Math.min(text.split("\n").length + 1, 30)}
        value={text}
        onInput={(event) => onInput(event.currentTarget.value)}
      />
      {!parseTableFile(text) && <p class="reason">This is not yet a JSON object with a list of columns.</p>}
    </details>
  );
}
