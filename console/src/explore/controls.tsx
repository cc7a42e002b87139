// The controls above Explore's charts.

import { useState } from "preact/hooks";
import type { Table } from "../api";
import { Shown } from "../charts";
import { addressWith, type AddressChanges } from "../hooks";
import { SECOND, intervalText, iso, parseInterval, widen, type Interval } from "../time";
import { Field, Menu, Switch } from "../ui";
import {
  COMPARISONS,
  EVENTS,
  MAX_MEASURES,
  RANGES,
  dimensionsOf,
  measuresOf,
  setFilter,
  type Measure,
  type View,
} from "./view";

export type Controlling = { view: View; change: (changes: AddressChanges) => void };

/** `window` is the time that the charts show, once they do. */
export function RangePicker({ range, window, change }: { range: string; window?: Interval } & Controlling) {
  const move = (direction: number) => {
    const { from, to } = widen(window!, SECOND);
    change({ range: intervalText({ from: from + direction * (to - from), to: to + direction * (to - from) }) });
  };
  const fixed = parseInterval(range);
  return (
    <>
      <Switch label="Range" value={range} options={RANGES} onChange={(range) => change({ range })} />
      <span class="joined">
        <button aria-label="Earlier" title="Earlier" disabled={!window} onClick={() => move(-1)}>
          ‹
        </button>
        <Menu label="Dates" title="Dates">
          {(close) => <Dates shown={fixed ?? window} onPick={(range) => (change({ range }), close())} />}
        </Menu>
        <button aria-label="Later" title="Later" disabled={!window || !fixed} onClick={() => move(1)}>
          ›
        </button>
      </span>
    </>
  );
}

function Dates({ shown, onPick }: { shown?: Interval; onPick: (range: string) => void }) {
  const [ends, setEnds] = useState(() => {
    const whole = shown && widen(shown, SECOND);
    return whole ? [whole.from, whole.to].map((time) => iso(time).slice(0, 19)) : ["", ""];
  });
  const picked = parseInterval(ends.join("/"));
  return (
    <form class="stack" onSubmit={(event) => (event.preventDefault(), picked && onPick(intervalText(picked)))}>
      {["From (UTC)", "Until (UTC)"].map((label, i) => (
        <Field label={label}>
          <input
            type="datetime-local"
            step={1}
            required
            value={ends[i]}
            onInput={(event) => setEnds(ends.with(i, event.currentTarget.value))}
          />
        </Field>
      ))}
      {!picked && ends.every(Boolean) && <p class="reason">The end must come after the start.</p>}
      <button class="primary" disabled={!picked}>
        Show
      </button>
    </form>
  );
}

export function MeasurePicker({ table, view, change }: { table: Table } & Controlling) {
  const chosen = view.measures.map((it) => it.name);
  const toggle = ({ name, aggregate }: Measure) => {
    const isChosen = chosen.includes(name);
    return (
      <button
        aria-label={name}
        aria-pressed={isChosen}
        disabled={!isChosen && chosen.length === MAX_MEASURES}
        onClick={() => change({ measure: isChosen ? chosen.filter((it) => it !== name) : [...chosen, name] })}
      >
        {aggregate}
      </button>
    );
  };
  // Numbers come first, since most measures are of them.
  const columns = table.columns.map(measuresOf).filter((it) => it.length);
  const rows = [[EVENTS], ...columns.toSorted((a, b) => Number(a.length === 1) - Number(b.length === 1))];
  return (
    <Menu label="Measures" title={chosen.length > 1 ? `${chosen[0]} and ${chosen.length - 1} more` : chosen[0]}>
      {() => (
        <div class="measures">
          {rows.map((measures) => [
            <code>{measures[0].column ?? "*"}</code>,
            <span>
              <span class="switch">{measures.map(toggle)}</span>
            </span>,
          ])}
        </div>
      )}
    </Menu>
  );
}

/** Sets one field of the address to one of `options`, which are pairs of a value and its title, or to nothing. */
export function OptionalSelect(props: {
  label: string;
  none: string;
  value?: string;
  options: string[][];
  onChange: (value: string) => void;
}) {
  const { label, none, value = "", options, onChange } = props;
  return (
    <select aria-label={label} value={value} onChange={(event) => onChange(event.currentTarget.value)}>
      {[["", none], ...options].map(([value, title]) => (
        <option value={value}>{title}</option>
      ))}
    </select>
  );
}

export const SplitPicker = ({ table, view, change }: { table: Table } & Controlling) => (
  <OptionalSelect
    label="Split by"
    none="No split"
    value={view.split}
    options={dimensionsOf(table).map(({ name }) => [name, `Split by ${name}`])}
    onChange={(split) => change({ split })}
  />
);

export const ComparisonPicker = ({ view, change }: Controlling) => (
  <OptionalSelect
    label="Compare with"
    none="No comparison"
    value={view.compare}
    options={Object.entries(COMPARISONS).map(([value, title]) => [value, `Against ${title}`])}
    onChange={(compare) => change({ compare })}
  />
);

const FILTER_WORDS = { is: ":", not: " is not", has: " contains", lacks: " does not contain" };

export function FilterChips({ view, change }: Controlling) {
  if (!view.filters.length) return null;
  const none = Object.assign({}, ...view.filters.map(({ column, kind }) => setFilter(column, kind, [])));
  return (
    <div class="toolbar" role="group" aria-label="Filters">
      {view.filters.map(({ column, kind, values }) => (
        <button
          key={kind + column}
          class={kind === "not" || kind === "lacks" ? "chip excludes" : "chip"}
          title="Remove this filter"
          onClick={() => change(setFilter(column, kind, []))}
        >
          {column + FILTER_WORDS[kind]} {values.map((value, i) => [i ? ", " : "", <Shown value={value} />])}{" "}
          <span aria-hidden>×</span>
        </button>
      ))}
      {view.filters.length > 1 && (
        <button class="quiet" onClick={() => change(none)}>
          Remove all
        </button>
      )}
    </div>
  );
}

/** The addresses are in fields, because a page that is served over plain HTTP may not write to the clipboard. */
type Sharing = { table: string; range: string; window?: Interval };

export const Share = (props: Sharing) => (
  <Menu label="Share" title="Share" opensLeft>
    {() => <Addresses {...props} />}
  </Menu>
);

function Addresses({ table, range, window: shown }: Sharing) {
  // These stay the times that were shown when the menu opened, since a new text would lose its selection.
  const [window] = useState(shown);
  const address = (label: string, range: string) => (
    <Field label={label}>
      <input
        readOnly
        value={new URL(addressWith({ table, range }), location.href).href}
        onFocus={(event) => event.currentTarget.select()}
      />
    </Field>
  );
  return (
    <div class="stack addresses">
      {address("This view", range)}
      {window && !parseInterval(range) && address("This view, held at the times now shown", intervalText(window))}
    </div>
  );
}
