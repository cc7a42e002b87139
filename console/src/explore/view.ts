// What Explore shows, and how that is written in the page's address.

import { quoted, type Column, type Table, type Value } from "../api";
import type { AddressChanges } from "../hooks";
import { parseInterval } from "../time";

export const RANGES = ["5m", "1h", "6h", "1d", "7d", "30d", "All"];
/** The address's word for each earlier window that the range can be compared with, and its title. */
export const COMPARISONS = { period: "the period before", "1d": "a day before", "7d": "a week before" };
export const MAX_MEASURES = 6;
const DEFAULT_LISTS = 12;

/** `adds`: where there are no rows, it is zero. */
export type Measure = { name: string; sql: string; adds: boolean; column?: string; aggregate: string };

/** `is` and `not` compare whole values. `has` and `lacks` look for a text in them, in either case. */
export type FilterKind = "is" | "not" | "has" | "lacks";
export type Filter = { column: string; kind: FilterKind; values: Value[] };
const FILTER_KINDS: FilterKind[] = ["is", "not", "has", "lacks"];
export const isSearch = (kind: FilterKind) => kind === "has" || kind === "lacks";

export type View = {
  /** One of RANGES, or an interval. Without it, Explore picks one that the table fills. */
  range?: string;
  measures: Measure[];
  split?: string;
  compare?: keyof typeof COMPARISONS;
  filters: Filter[];
  lists: string[];
};

export const EVENTS: Measure = { name: "Events", sql: "COUNT(*)", adds: true, aggregate: "Events" };

export function measuresOf({ name, type }: Column): Measure[] {
  const of = (aggregate: string, title: string, sql: string, adds = false) => ({
    name: `${title} ${name}`,
    sql: sql.replace("#", () => quoted(name)),
    adds,
    column: name,
    aggregate,
  });
  const distinct = of("Distinct", "Approximate distinct", "APPROX_COUNT_DISTINCT(#)", true);
  const numeric = [
    of("Sum", "Sum of", "SUM(#)", true),
    of("Average", "Average", "AVG(#)"),
    of("95%", "95th percentile of", "APPROX_QUANTILE(#, 0.95)"),
    of("Min", "Minimum", "MIN(#)"),
    of("Max", "Maximum", "MAX(#)"),
  ];
  return type === "long" ? [...numeric, distinct] : type === "double" ? numeric : type === "string" ? [distinct] : [];
}

const offeredMeasures = ({ columns }: Table) => [EVENTS, ...columns.flatMap(measuresOf)];

export const dimensionsOf = ({ columns }: Table) =>
  columns.filter((it) => ["string", "long", "double", "boolean", "date"].includes(it.type));

/** The `=` keeps the string "null" apart from null, and the empty string apart from no value. */
const writeValue = (value: Value) => (value === null ? "null" : `=${value}`);
function readValue(text: string, { type }: Column, kind: FilterKind) {
  if (text[0] !== "=") return null;
  const isBoolean = type === "boolean" && !isSearch(kind) && (text === "=true" || text === "=false");
  return isBoolean ? text === "=true" : text.slice(1);
}

/** A value in the address is text, where the same one in an answer may be a number. */
export const isSame = (a: Value, b: Value) => writeValue(a) === writeValue(b);

/** Only the table's own columns are taken from an address, and values go as parameters, so it cannot inject SQL. */
export function readView(fields: URLSearchParams, table: Table): View {
  const dimensions = dimensionsOf(table);
  const isDimension = (name: string) => dimensions.some((it) => it.name === name);
  const offered = offeredMeasures(table);
  const measures = [...new Set(fields.getAll("measure"))].flatMap((name) => offered.filter((it) => it.name === name));
  const [range, split, compare] = ["range", "split", "compare"].map((name) => fields.get(name) ?? "");
  const filters = dimensions.flatMap((column) =>
    FILTER_KINDS.map((kind) => {
      const values = fields.getAll(`${kind}.${column.name}`).map((text) => readValue(text, column, kind));
      return { column: column.name, kind, values };
    }),
  );
  const listed = dimensions.filter(({ type }) => type === "string" || type === "boolean").slice(0, DEFAULT_LISTS);
  return {
    range: RANGES.includes(range) || parseInterval(range) ? range : undefined,
    measures: measures.length ? measures.slice(0, MAX_MEASURES) : [EVENTS],
    split: isDimension(split) ? split : undefined,
    compare: Object.hasOwn(COMPARISONS, compare) ? (compare as View["compare"]) : undefined,
    filters: filters.filter((it) => it.values.length),
    lists: fields.has("list") ? [...new Set(fields.getAll("list"))].filter(isDimension) : listed.map((it) => it.name),
  };
}

/** The parts of an address that the table does not offer, as after a rename, each with what it `asks` in words. */
export function unknownParts(fields: URLSearchParams, table: Table) {
  const isDimension = (name: string) => dimensionsOf(table).some((it) => it.name === name);
  const asking = (field: string, value: string) => {
    if (field === "measure") return offeredMeasures(table).some((it) => it.name === value) ? "" : `shows ${value}`;
    const isFilter = FILTER_KINDS.some((it) => field.startsWith(`${it}.`));
    const verb = isFilter ? "filters by" : field === "split" ? "splits by" : field === "list" ? "lists" : "";
    const column = isFilter ? field.slice(field.indexOf(".") + 1) : value;
    return verb && (column || isFilter) && !isDimension(column) ? `${verb} ${column}` : "";
  };
  return [...fields].map(([field, value]) => ({ field, value, asks: asking(field, value) })).filter((it) => it.asks);
}

export const valuesOf = ({ filters }: View, column: string, kind: FilterKind) =>
  filters.find((it) => it.column === column && it.kind === kind)?.values ?? [];

export const setFilter = (column: string, kind: FilterKind, values: Value[]): AddressChanges => ({
  [`${kind}.${column}`]: values.map(writeValue),
});

/** Adds a value to a filter, or takes it out if it is there. A value that is excluded is no longer picked. */
export function toggleValue(view: View, column: string, kind: FilterKind, value: Value): AddressChanges {
  const without = (kind: FilterKind) => valuesOf(view, column, kind).filter((it) => !isSame(it, value));
  const wasThere = without(kind).length < valuesOf(view, column, kind).length;
  return {
    ...(kind === "not" && setFilter(column, "is", without("is"))),
    ...setFilter(column, kind, wasThere ? without(kind) : [...without(kind), value]),
  };
}

/** An address without any `list` has the default ones, so no lists at all are written as one without a name. */
export const setLists = (lists: string[]): AddressChanges => ({ list: lists.length ? lists : [""] });
