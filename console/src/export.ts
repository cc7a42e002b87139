import { isNested, type Answer, type Value } from "./api";

function csv({ columns, rows }: Answer) {
  const cell = (value: Value) =>
    typeof value === "string" && /^$|[",\r\n]/.test(value) ? `"${value.replaceAll('"', '""')}"` : String(value ?? "");
  return [columns.map((it) => it.name), ...rows].map((row) => row.map(cell).join(",") + "\n");
}

function ndjson({ columns, rows }: Answer) {
  // A reader keeps only one member of each name.
  const taken = new Set(columns.map((it) => it.name));
  const names = columns.map(({ name }, i) => {
    if (columns.findIndex((it) => it.name === name) === i) return name;
    let number = 2;
    while (taken.has(`${name}_${number}`)) number++;
    taken.add(`${name}_${number}`);
    return `${name}_${number}`;
  });
  const member = (value: Value, i: number) =>
    `${JSON.stringify(names[i])}:${columns[i].type === "long" || isNested(columns[i]) ? value : JSON.stringify(value)}`;
  return rows.map((row) => `{${row.map(member).join(",")}}\n`);
}

/** Neither format has room for the mark of a partial or stale answer or of an estimate, so the file's name carries it. */
export function download(answer: Answer, format: "csv" | "ndjson") {
  const link = document.createElement("a");
  link.href = URL.createObjectURL(new Blob({ csv, ndjson }[format](answer)));
  link.download = `${answer.complete ? "" : "partial-"}${answer.stale.length ? "stale-" : ""}${answer.exact ? "answer" : "estimate"}.${format}`;
  link.click();
  URL.revokeObjectURL(link.href);
}
