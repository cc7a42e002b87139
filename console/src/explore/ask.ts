// The queries behind a view of Explore, and their answers in the shapes that its panels draw.

import { longSql, quoted, sql, type Answer, type ApiError, type Bounds, type Missing, type Value } from "../api";
import { MAX_SERIES, type Series } from "../charts";
import { SECOND, condition, parseDuration, parseInterval, roundStep, widen, type Interval } from "../time";
import { isSame, isSearch, type Filter, type Measure, type View } from "./view";

/** The most buckets in a chart: enough for a week of hours. */
const BUCKETS = 180;
const [LIST_ROWS, SPLIT_ROWS] = [8, 50];
/** How many asynchronous queries seek the exact answer at a time. A token may have 16. */
const EXACT_AT_ONCE = 4;
/** The ranges that Explore may open with, the preferred first. */
const OPENING_RANGES = ["7d", "1d", "6h", "1h", "5m"];

/** `searches` has what is typed into the lists, by column. */
export type Question = View & { table: string; range: string; searches: Record<string, string> };
export type Run = (query: string, parameters: Value[]) => Promise<Answer>;

/** A measure of some rows. `before` is the same in the earlier window, and is left out unless it can be compared. */
export type Amount = { value: Value; bounds?: Bounds | null; before?: Value; isEstimate: boolean };
export type Group = { name: Value; amounts: Amount[] };
export type List = { column: string; groups?: Group[]; answer?: Answer; error?: ApiError };
export type Findings = Awaited<ReturnType<typeof ask>>;

/** `shift` is how much earlier "the period before" is. `missing` belongs to the range, but reaches beyond the window. */
type Window = Interval & { step: number; shift: number; missing?: Missing[] };

/**
 * A table's first and last times, which are infinite if it has no rows, and the cluster's clock. Time whose raw rows
 * cannot be read is the table's too. What of that has no end that could be drawn is `unbounded`.
 */
async function extentOf(table: string, signal: AbortSignal) {
  const answer = await sql(`SELECT MIN(__time), MAX(__time) FROM ${quoted(table)}`, { allow_partial: true }, signal);
  const isBounded = ({ from, to }: Missing) => [from, to].every((end) => /^(?!000|9999)\d{4}-/.test(end));
  const times = [
    ...answer.rows[0].flatMap((it) => (it === null ? [] : Date.parse(it as string))),
    ...answer.missing.filter(isBounded).flatMap(({ from, to }) => [Date.parse(from), Date.parse(to) - 1]),
  ];
  return {
    first: times.reduce((a, b) => Math.min(a, b), Infinity),
    last: times.reduce((a, b) => Math.max(a, b), -Infinity),
    now: Date.parse(answer.as_of.now),
    unbounded: answer.missing.filter((it) => !isBounded(it)),
  };
}

/**
 * The longest range up to a week that the table fills, or all of its time if its rows have stopped coming. An empty table
 * gets all time too, since its rows may yet come at any.
 */
export async function openingRange(table: string, signal: AbortSignal) {
  const { first, last, now } = await extentOf(table, signal);
  const isFilled = (length: number) => first <= now - length && last >= now - length / 10;
  const shortest = OPENING_RANGES.at(-1)!;
  const isOld = last < now - parseDuration(shortest);
  return OPENING_RANGES.find((it) => isFilled(parseDuration(it))) ?? (isOld ? "All" : shortest);
}

/** Widens a range to whole buckets of its own chart, since a part of one would look like an outage. */
export function inWholeBuckets(range: Interval): Interval {
  const wider = widen(range, roundStep(range, BUCKETS));
  return wider.to - wider.from > range.to - range.from ? inWholeBuckets(wider) : range;
}

/** By the cluster's clock, not the browser's. */
export async function windowOf({ table, range }: Question, signal: AbortSignal): Promise<Window> {
  const fixed = (it: Interval) => ({ ...it, step: roundStep(it, BUCKETS), shift: it.to - it.from });
  async function recent(length: string) {
    const to = Date.parse((await sql("SELECT 1", {}, signal)).as_of.now);
    const window = fixed({ from: to - parseDuration(length), to });
    // It starts with a whole bucket, since a part of one would look like a dip.
    return { ...window, from: Math.ceil(window.from / window.step) * window.step };
  }
  const given = parseInterval(range);
  if (given) return fixed(given);
  if (range === "All") {
    const { first, last, unbounded } = await extentOf(table, signal);
    return {
      ...(first <= last ? fixed({ from: first, to: last + 1 }) : await recent(OPENING_RANGES.at(-1)!)),
      missing: unbounded,
    };
  }
  return recent(range);
}

/** Runs a question's queries as asynchronous ones, a few at a time, and reports the progress of them all. */
export function exactly(question: Question, onProgress: (share: number) => void, signal: AbortSignal): Run {
  const count = (2 + question.lists.length + (question.split ? 1 : 0)) * (question.compare ? 2 : 1);
  const [shares, asked]: [number[], Promise<Answer>[]] = [[], []];
  return (query, parameters) => {
    const position = asked.length;
    const advance = (share: number) => {
      shares[position] = share;
      onProgress(shares.reduce((sum, it) => sum + it) / count);
    };
    const run = async () => {
      await asked[position - EXACT_AT_ONCE]?.catch(() => {});
      signal.throwIfAborted();
      return longSql(query, { parameters }, advance, signal).finally(() => advance(1));
    };
    return (asked[position] = run());
  };
}

/** A filter in SQL, with a `?` for each value that is not null. Excluding a value keeps the rows that have none. */
function predicate({ column, kind, values }: Filter) {
  const name = quoted(column);
  const marks = values.filter((it) => it !== null).map(() => "?");
  const contains = () => `ICONTAINS_STRING(CAST(${name} AS VARCHAR), ?)`;
  const matches = !marks.length ? "FALSE" : isSearch(kind) ? marks.map(contains).join(" OR ") : `${name} IN (${marks})`;
  const hasNull = values.includes(null);
  if (kind === "is" || kind === "has") return hasNull ? `(${matches} OR ${name} IS NULL)` : `(${matches})`;
  return `(${name} IS ${hasNull ? "NOT NULL AND" : "NULL OR"} NOT (${matches}))`;
}

/** The time before which the rows of an answer's one table have expired. */
const expiryOf = ({ as_of }: Answer) => Math.max(...Object.values(as_of.expired_before).map(Date.parse));
/** The time after which an answer may lack events, because its table is stale. */
const freshTo = ({ stale }: Answer) => Math.min(...stale.map((it) => Date.parse(it.fresh_to)));

/** A measure's values over time, from the rows of a query whose first key is the bucket. */
function seriesOf(answer: Answer, isOwn: (row: Value[]) => boolean, at: number, measure: Measure, buckets: Interval[]) {
  const found = new Map(answer.rows.flatMap((row, i) => (isOwn(row) ? [[Date.parse(row[0] as string), i]] : [])));
  // A bucket that the answer has no row of need not be empty.
  const isUnknown = ({ from, to }: Interval) =>
    !answer.exact ||
    from < expiryOf(answer) ||
    to > freshTo(answer) ||
    answer.missing.some((it) => Date.parse(it.from) < to && from < Date.parse(it.to));
  const values = buckets.map((bucket) =>
    Number(answer.rows[found.get(bucket.from) ?? -1]?.[at] ?? (measure.adds && !isUnknown(bucket) ? 0 : NaN)),
  );
  return {
    values: values.map((value) => (isFinite(value) ? value : null)),
    bounds: buckets.map(({ from }) => answer.bounds?.[found.get(from) ?? -1]?.[at] ?? null),
  };
}

export async function ask(question: Question, window: Window, run: Run) {
  const { table, measures, filters, split, compare, searches } = question;
  const { step } = window;
  const shift = compare === "period" ? window.shift : parseDuration(compare ?? "");
  const answers: Answer[] = [];

  /** Asks about the window, or about the one that is `earlier` milliseconds before it. */
  async function select(keys: string[], of: Measure[], where: Filter[], earlier = 0, end = "") {
    const conditions = [condition({ from: window.from - earlier, to: window.to - earlier }), ...where.map(predicate)];
    const query = [
      `SELECT ${[...keys, ...of.map((it) => it.sql)].join(", ")}`,
      `FROM ${quoted(table)} WHERE ${conditions.join(" AND ")}`,
      keys.length ? `GROUP BY ${keys.map((_, i) => i + 1)} ${end}` : "",
    ];
    const parameters = where.flatMap((it) => it.values).filter((it) => it !== null);
    const answer = await run(query.join(" "), parameters);
    answers.push(answer);
    return answer;
  }

  /** Whether an answer has all the rows that there have been in the window that it was asked about. */
  const isWhole = (answer: Answer, earlier: number) =>
    answer.complete && expiryOf(answer) <= window.from - earlier && freshTo(answer) >= window.to - earlier;

  /** The amounts of one row of `now`, which start at its column `first`, beside those of the row `then` of `before`. */
  const amountsOf = (now: Answer, row: number, first: number, of: Measure[], before?: Answer, then?: Value[]) =>
    of.map(({ adds }, i): Amount => {
      const isComparable = before && isWhole(before, shift) && isWhole(now, 0) && (then || before.exact);
      return {
        value: now.rows[row][first + i],
        bounds: now.bounds?.[row][first + i],
        before: isComparable ? (then?.[first + i] ?? (adds ? 0 : null)) : undefined,
        isEstimate: !now.exact || before?.exact === false,
      };
    });

  async function totals() {
    const [now, before] = await Promise.all([
      select([], measures, filters),
      compare && select([], measures, filters, shift),
    ]);
    return amountsOf(now, 0, 0, measures, before, before?.rows[0]);
  }

  const only = (column: string, values: Value[]): Filter => ({ column, kind: "is", values });

  /** A column's top values by the first measure. */
  async function top(column: string, of: Measure[], where: Filter[], limit: number) {
    const answer = await select([quoted(column)], of, where, 0, `ORDER BY 2 DESC LIMIT ${limit}`);
    const names = answer.rows.map(([name]) => name);
    const before =
      compare && names.length ? await select([quoted(column)], of, [...where, only(column, names)], shift) : undefined;
    const groups = names.map((name, row): Group => {
      const then = before?.rows.find((it) => isSame(it[0], name));
      return { name, amounts: amountsOf(answer, row, 1, of, before, then) };
    });
    return { answer, groups };
  }

  /** A list is not narrowed by the values that are picked in it, so that more can be picked. */
  function list(column: string): Promise<List> {
    const others = filters.filter((it) => it.column !== column || it.kind !== "is");
    const search: Filter[] = searches[column] ? [{ column, kind: "has", values: [searches[column]] }] : [];
    return top(column, measures.slice(0, 1), [...others, ...search], LIST_ROWS).then(
      (found) => ({ column, ...found }),
      (error) => ({ column, error }),
    );
  }

  const axis = widen(window, step);
  const times = Array.from({ length: (axis.to - axis.from) / step }, (_, i) => axis.from + i * step);
  const buckets = (earlier = 0) => times.map((time) => ({ from: time - earlier, to: time - earlier + step }));
  // The earlier window's buckets are moved with it, so that they line up with the chart's.
  const bucket = (earlier = 0) =>
    `TIME_FLOOR(__time, 'PT${step / SECOND}S', MILLIS_TO_TIMESTAMP(${(step - (earlier % step)) % step}))`;

  /** For each measure its series, and the earlier window's. */
  async function wholeCharts() {
    const [now, before] = await Promise.all([
      select([bucket()], measures, filters),
      compare && select([bucket(shift)], measures, filters, shift),
    ]);
    const charts = measures.map((measure, i): Series[] => [
      { name: measure.name, ...seriesOf(now, () => true, 1 + i, measure, buckets()) },
      ...(before
        ? [{ name: "Before", isEarlier: true, ...seriesOf(before, () => true, 1 + i, measure, buckets(shift)) }]
        : []),
    ]);
    return { charts, groups: undefined };
  }

  /** For each measure, a series for each of the column's top values. */
  async function splitCharts(column: string) {
    const { groups } = await top(column, measures, filters, SPLIT_ROWS);
    const drawn = groups.slice(0, MAX_SERIES).map((it) => it.name);
    const answer = await select([bucket(), quoted(column)], measures, [...filters, only(column, drawn)]);
    const charts = measures.map((measure, i): Series[] =>
      drawn.map((name) => ({
        name: name === "" ? "empty" : String(name),
        ...seriesOf(answer, (row) => isSame(row[1], name), 2 + i, measure, buckets()),
      })),
    );
    return { charts, groups };
  }

  const [total, { charts, groups }, ...lists] = await Promise.all([
    totals(),
    split ? splitCharts(split) : wholeCharts(),
    ...question.lists.map(list),
  ]);
  const gaps = [...answers, window].flatMap((it) => it.missing ?? []);
  const missing = [...new Map(gaps.map((it) => [it.from + it.to, it])).values()];
  const estimate = answers.find((it) => !it.exact);
  const staleTables = answers.find((it) => it.stale.length)?.stale ?? [];
  const expiry = Math.max(...answers.map(expiryOf));
  const expiredBefore = expiry > window.from - shift ? expiry : undefined;
  return { question, window, times, total, charts, groups, lists, missing, estimate, staleTables, expiredBefore };
}
