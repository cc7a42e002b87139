// Guesses a table's columns from sample events, by the rules that ingesters read events by.

import { parseExactly, replaceNumbers, type ColumnType } from "./api";

/** Null, or nothing but null, counts as no kind. */
type Kind = ColumnType | "nested";
type Cell = { kind?: Kind; text: string };
type Event = Map<string, Cell>;

export type Guess = { name: string; type: ColumnType; keep: boolean; example: string; note?: string };
export type Inferred = { columns: Guess[]; events: number; unreadable: number; untimed: number; time: string };

const MAX_EVENTS = 1_000;
const RFC_3339 = /^\d{4}-\d\d-\d\d[Tt ]\d\d:\d\d:\d\d(\.\d+)?([Zz]|[+-]\d\d:\d\d)$/;
const isLong = (text: string) => /^-?\d+$/.test(text) && BigInt.asIntN(64, BigInt(text)) === BigInt(text);

function readJson(line: string): Event | undefined {
  try {
    const values = parseExactly(line);
    // `1.0` is not a long, but parses as one: so parse again, with each number replaced by one of its kind.
    const shapes = JSON.parse(replaceNumbers(line, (digits) => (isLong(digits) ? "0" : "0.5")));
    if (typeof shapes !== "object" || Array.isArray(shapes)) return undefined;
    const kinds = { number: "double", string: "string", boolean: "boolean", object: "nested" } as Record<string, Kind>;
    const cell = (name: string, shape: unknown): Cell => ({
      kind: shape === null ? undefined : shape === 0 ? "long" : kinds[typeof shape],
      text: typeof shape === "object" ? JSON.stringify(values[name]) : String(values[name]),
    });
    return new Map(Object.entries(shapes).map(([name, shape]) => [name, cell(name, shape)]));
  } catch {
    return undefined;
  }
}

function readCsv(text: string): (Event | undefined)[] {
  const rows: string[][] = [[]];
  for (const [, quoted, plain, end] of text.trimEnd().matchAll(/(?:"((?:[^"]|"")*)"|([^,\r\n]*))(,|\r?\n|$)/gy)) {
    rows.at(-1)!.push(quoted?.replaceAll('""', '"') ?? plain);
    if (!end || (end !== "," && rows.push([]) > MAX_EVENTS + 1)) break;
  }
  const kind = (text: string): Kind | undefined => {
    if (/^(true|false)$/i.test(text)) return "boolean";
    // A leading zero makes it a code, such as a postal one.
    if (/^-?(0|[1-9]\d*)(\.\d+)?(e[+-]?\d+)?$/i.test(text)) return isLong(text) ? "long" : "double";
    return text ? "string" : undefined;
  };
  const [names, ...events] = rows.filter((row) => row.length);
  return events.map((row) =>
    row.length === names.length ? new Map(row.map((text, i) => [names[i], { kind: kind(text), text }])) : undefined,
  );
}

/** `lenient`: any value can be read as a string, as in CSV but not in JSON. */
function guess(name: string, cells: Cell[], lenient: boolean): Guess {
  const found = { name, example: cells[0]?.text ?? "", keep: true };
  const seen = (kind: Kind) => cells.filter((cell) => cell.kind === kind).length;
  if (/^__|^$|[()"]/.test(name))
    return { ...found, type: "string", keep: false, note: "Not a name that a column can have" };
  if (seen("nested")) return { ...found, type: "string", keep: false, note: "Objects and arrays cannot be stored" };
  if (!cells.length) return { ...found, type: "string", note: "Always null, so its type is a guess" };
  const fits: [ColumnType, number][] = [
    ["long", seen("long")],
    ["double", seen("long") + seen("double")],
    ["boolean", seen("boolean")],
    ["string", lenient ? cells.length : seen("string")],
  ];
  const [type, fitting] = fits.reduce((best, next) => (next[1] > best[1] ? next : best));
  const others = cells.length - fitting;
  return {
    ...found,
    type,
    note: others ? `Of another type in ${others} of the events, which would be rejected` : undefined,
  };
}

function infer(read: (Event | undefined)[], lenient: boolean): Inferred {
  const events = read.filter((event) => event !== undefined);
  const names = [...new Set(events.flatMap((event) => [...event.keys()]))];
  const cells = (name: string) => events.flatMap((event) => event.get(name) ?? []).filter((cell) => cell.kind);
  // Thirteen digits are the milliseconds of the years 2001 to 2286.
  const looksTimed = ({ kind, text }: Cell) => (kind === "long" ? /^\d{13}$/ : RFC_3339).test(text);
  const isTime = (name: string) => 2 * cells(name).filter(looksTimed).length > events.length;
  const time = (names.includes("__time") ? undefined : names.find(isTime)) ?? "__time";
  const timed = cells(time).filter(({ kind, text }) => kind === "long" || RFC_3339.test(text));
  const note = time === "__time" ? undefined : `Taken from the field ${time}`;
  return {
    time,
    columns: [
      { name: "__time", type: "timestamp", keep: true, example: cells(time)[0]?.text ?? "", note },
      ...names.filter((name) => name !== time).map((name) => guess(name, cells(name), lenient)),
    ],
    events: events.length,
    unreadable: read.length - events.length,
    untimed: events.length - timed.length,
  };
}

export const inferFromJson = (events: string[]) => infer(events.slice(0, MAX_EVENTS).map(readJson), false);

const FILE_BYTES = 1 << 20;

/** Reads the start of an NDJSON or CSV file. */
export async function inferFromFile(file: File) {
  const start = await file.slice(0, FILE_BYTES).text();
  if (start.includes("\0")) throw new Error(`${file.name} is not text. Give a sample as NDJSON or CSV, uncompressed.`);
  const text = file.size > FILE_BYTES ? start.slice(0, start.lastIndexOf("\n")) : start;
  return /^\s*[{[]/.test(text) ? inferFromJson(text.split("\n").filter((it) => it.trim())) : infer(readCsv(text), true);
}
