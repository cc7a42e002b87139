// A live dashboard over any table.

import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import { hasTime, quoted, sql, type Table } from "../api";
import { ask, exactly, openingRange, windowOf, type Findings, type Question } from "../explore/ask";
import {
  ComparisonPicker,
  FilterChips,
  MeasurePicker,
  OptionalSelect,
  RangePicker,
  Share,
  SplitPicker,
} from "../explore/controls";
import { Charts, SplitTable, TopList } from "../explore/panels";
import { dimensionsOf, readView, setLists, unknownParts } from "../explore/view";
import * as format from "../format";
import { useAddress, useExact, useLoad } from "../hooks";
import { Rejecting } from "../rejecting";
import { Check, Empty, Estimated, OnTable, Partial, Problem, Staleness } from "../ui";

const REFRESH_INTERVAL_MS = 2_000;

type Props = { table: Table; chooser: ComponentChildren };

export const Explore = () => (
  <OnTable>
    {(table, chooser) =>
      hasTime(table) ? (
        <Opening key={table.name} {...{ table, chooser }} />
      ) : (
        <Timeless key={table.name} {...{ table, chooser }} />
      )
    }
  </OnTable>
);

function Timeless({ table, chooser }: Props) {
  const { value, error } = useLoad(
    (signal) => sql(`SELECT COUNT(*) FROM ${quoted(table.name)}`, {}, signal),
    [],
    5_000,
  );
  return (
    <div class="stack">
      <div class="toolbar">{chooser}</div>
      <Problem error={error} />
      {value && <Staleness stale={value.stale} />}
      <Empty>
        The {value && !error ? format.count(Number(value.rows[0][0]), "row") : "rows"} of {table.name} have no time to
        chart them by. <a href="#query">Query them.</a>
      </Empty>
    </div>
  );
}

/** Finds a range for an address that names none. It shows no numbers while a part of the address cannot be applied. */
function Opening({ table, chooser }: Props) {
  const { fields, change } = useAddress();
  const { range: given } = readView(fields, table);
  const found = useLoad(async (signal) => given ?? openingRange(table.name, signal), [!given]);
  const range = given ?? (found.error ? "1h" : found.value);
  const unknown = unknownParts(fields, table);
  if (unknown.length) {
    const asks = [...new Set(unknown.map((it) => it.asks))].join(" and ");
    const known = (field: string) =>
      fields.getAll(field).filter((value) => !unknown.some((it) => it.field === field && it.value === value));
    return (
      <div class="stack">
        <div class="toolbar">{chooser}</div>
        <div class="notice bad" role="alert">
          <span class="message">
            This address {asks}, but {table.name} has no such column. It may have been renamed, widened or dropped.
          </span>
          <button onClick={() => change(Object.fromEntries(unknown.map((it) => [it.field, known(it.field)])))}>
            Go on without it
          </button>
        </div>
      </div>
    );
  }
  return range ? <Dashboard {...{ table, chooser, range }} /> : null;
}

function Dashboard({ table, chooser, range }: Props & { range: string }) {
  const { fields, change } = useAddress();
  const [live, setLive] = useState(true);
  const [searches, setSearches] = useState<Question["searches"]>({});
  const view = readView(fields, table);
  const question = { ...view, table: table.name, range, searches };

  const askAtOnce = async (signal: AbortSignal) =>
    ask(question, await windowOf(question, signal), (query, parameters) =>
      sql(query, { parameters, allow_partial: true, estimate: true }, signal),
    );
  const quick = useLoad(askAtOnce, [question], live ? REFRESH_INTERVAL_MS : undefined);
  // The exact answer is for one window, so asking for it stops the refreshes, and going live again drops it.
  const exact = useExact<Findings>(JSON.stringify(question));
  const askExactly = () => {
    setLive(false);
    exact.start(async (onProgress, signal) =>
      ask(question, await windowOf(question, signal), exactly(question, onProgress, signal)),
    );
  };
  const { value: findings, error, stale }: typeof quick = exact.value ? { value: exact.value } : quick;

  const search = (column: string, text: string) =>
    setSearches((all) => ((all[column] ?? "") === text ? all : { ...all, [column]: text }));
  const controls = { table, view, change };
  const unlisted = dimensionsOf(table).filter(({ name }) => !view.lists.includes(name));
  return (
    <div class="stack">
      <div class="toolbar">
        {chooser}
        <MeasurePicker {...controls} />
        <SplitPicker {...controls} />
        <RangePicker {...controls} range={range} window={findings?.window} />
        <ComparisonPicker {...controls} />
        <span class="toolbar end">
          <Check label="Live" value={live} onChange={(on) => (setLive(on), exact.cancel())} />
          <Share table={table.name} range={range} window={findings?.window} />
        </span>
      </div>
      <FilterChips {...controls} />
      <Rejecting table={table.name} />
      <Problem error={error ?? exact.error} />
      {findings && (
        <>
          <Partial missing={findings.missing} />
          <Staleness stale={findings.staleTables} />
          {findings.expiredBefore !== undefined && (
            <div class="notice warn" role="alert">
              The rows before {format.time(findings.expiredBefore)} have expired
              {findings.question.compare ? ", so there is no whole period to compare with." : ", and are not counted."}
            </div>
          )}
          {findings.estimate && (
            <Estimated
              confidence={findings.estimate.confidence}
              progress={exact.progress}
              onExact={askExactly}
              onCancel={exact.cancel}
            />
          )}
          <Charts {...controls} {...{ findings, stale }} />
          <SplitTable {...controls} {...{ findings, stale }} />
          <div class="lists">
            {findings.lists.map((list) => (
              <TopList
                key={list.column}
                {...controls}
                {...{ list, stale }}
                onSearch={(it) => search(list.column, it)}
              />
            ))}
          </div>
          {unlisted.length > 0 && (
            <div class="toolbar">
              <OptionalSelect
                label="Add a list"
                none="Add a list"
                options={unlisted.map(({ name }) => [name, name])}
                onChange={(name) => change(setLists([...view.lists, name]))}
              />
            </div>
          )}
        </>
      )}
    </div>
  );
}
