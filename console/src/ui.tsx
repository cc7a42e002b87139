// The pieces that the pages share.

import type { ComponentChildren } from "preact";
import { useEffect, useRef, useState } from "preact/hooks";
import type { Answer, ApiError, Missing, Stale, Table } from "./api";
import * as format from "./format";
import { link, useAddress, useTables } from "./hooks";

type Parent = { children?: ComponentChildren };
export type Tone = "good" | "warn" | "bad" | "plain";

export function Card({
  title,
  aside,
  stale,
  children,
}: Parent & { title: string; aside?: ComponentChildren; stale?: boolean }) {
  return (
    <section class={stale ? "card stale" : "card"} aria-label={title}>
      <header>
        <h2>{title}</h2>
        {aside && <div class="aside">{aside}</div>}
      </header>
      {children}
    </section>
  );
}

export const Badge = ({ tone, children }: Parent & { tone: Tone }) => <span class={`badge ${tone}`}>{children}</span>;

export const Tile = ({ title, value, tone, children }: Parent & { title: string; value: string; tone?: Tone }) => (
  <div class={`card tile ${tone ?? "plain"}`}>
    <h2>{title}</h2>
    <p class="total">{value}</p>
    <p class="muted">{children}</p>
  </div>
);

export const Empty = ({ children }: Parent) => <p class="empty">{children}</p>;

const TONES: Record<string, Tone> = {
  up: "good",
  reading: "good",
  done: "good",
  lost: "bad",
  stopped: "bad",
  failed: "bad",
};

/** Of a node, a partition or a job. */
export const State = ({ of }: { of: string }) => <Badge tone={TONES[of] ?? "warn"}>{of.replace("_", " ")}</Badge>;

export function Problem({ error }: { error?: ApiError }) {
  if (!error) return null;
  return (
    <div class="notice bad" role="alert">
      <span class="message">{error.message}</span>
      {error.missing?.length > 0 && <Gaps missing={error.missing} />}
    </div>
  );
}

const GAPS_SHOWN = 5;

export function Gaps({ missing }: { missing: Missing[] }) {
  return (
    <ul>
      {missing.slice(0, GAPS_SHOWN).map(({ table, from, to, reason }) => (
        <li>
          <a href={link("timeline", { table, interval: `${from}/${to}` })}>
            {table}, {format.interval(`${from}/${to}`)}
          </a>
          : {reason}
        </li>
      ))}
      {missing.length > GAPS_SHOWN && <li>and {format.number(missing.length - GAPS_SHOWN)} more</li>}
    </ul>
  );
}

export function Partial({ missing }: { missing: Missing[] }) {
  if (!missing.length) return null;
  return (
    <div class="notice warn" role="alert">
      <b>Partial.</b> The rows of these intervals are left out:
      <Gaps missing={missing} />
    </div>
  );
}

export function Staleness({ stale }: { stale: Stale[] }) {
  return stale.map(({ table, fresh_to, lag_ms, reason }) => (
    <div class="notice warn" role="alert">
      <b>Stale.</b> <a href={link("timeline", { table })}>{table}</a> may lack events{" "}
      {lag_ms === null ? "of any age" : `logged after ${format.time(fresh_to)}`}: {reason}.
    </div>
  ));
}

/** Whether an answer is complete, and whether it is an estimate. */
export function Quality(props: Pick<Answer, "complete" | "exact" | "stale"> & { hasExpired?: boolean }) {
  const { complete, exact, stale, hasExpired } = props;
  return (
    <span>
      {complete && !stale.length && !hasExpired && <Badge tone="good">Complete</Badge>}
      {!complete && <Badge tone="warn">Partial</Badge>}
      {stale.length > 0 && <Badge tone="warn">Stale</Badge>}
      {hasExpired && <Badge tone="warn">Expired rows left out</Badge>}
      {!exact && <Badge tone="warn">Estimate</Badge>}
    </span>
  );
}

/** Says what an estimate's margins mean, and offers the exact answer. `progress` is that answer's, while it is sought. */
export function Estimated(
  props: Parent & { confidence?: number; progress?: number; onExact: () => void; onCancel: () => void },
) {
  const { confidence, progress, onExact, onCancel, children } = props;
  return (
    <div class="notice warn toolbar" role="group" aria-label="Estimate">
      <span class="grow">
        <b>An estimate, from a sample of the rows.</b> Each margin holds the true value with{" "}
        {Math.round(100 * (confidence ?? 0))}% confidence. {children}
      </span>
      <span class="toolbar end">
        {progress === undefined ? (
          <button onClick={onExact}>Get the exact answer</button>
        ) : (
          <>
            <progress aria-label="Progress of the exact answer" value={progress} />
            <button onClick={onCancel}>Keep the estimate</button>
          </>
        )}
      </span>
    </div>
  );
}

export function Field({ label, children }: Parent & { label: string }) {
  return (
    <label class="field">
      <span>{label}</span>
      {children}
    </label>
  );
}

type Choice<T> = { label: string; value: T; options: readonly T[]; onChange: (value: T) => void };

export function Select<T extends string>({ label, value, options, onChange }: Choice<T>) {
  return (
    <select aria-label={label} value={value} onChange={(event) => onChange(event.currentTarget.value as T)}>
      {options.map((option) => (
        <option value={option}>{option}</option>
      ))}
    </select>
  );
}

export function Switch<T extends string>({ label, value, options, onChange }: Choice<T>) {
  return (
    <div class="switch" role="group" aria-label={label}>
      {options.map((option) => (
        <button type="button" aria-pressed={option === value} onClick={() => onChange(option)}>
          {option}
        </button>
      ))}
    </div>
  );
}

export function Check({ label, value, onChange }: { label: string; value: boolean; onChange: (on: boolean) => void }) {
  return (
    <label class="check">
      <input type="checkbox" checked={value} onChange={(event) => onChange(event.currentTarget.checked)} />
      {label}
    </label>
  );
}

/** A button that opens a panel below it. Escape closes that, and so does a click anywhere else. */
export function Menu(props: {
  label: string;
  title: string;
  opensLeft?: boolean;
  children: (close: () => void) => ComponentChildren;
}) {
  const [isOpen, setOpen] = useState(false);
  const host = useRef<HTMLSpanElement>(null);
  const close = () => (setOpen(false), host.current?.querySelector("button")?.focus());
  useEffect(() => {
    const closeIfOutside = (event: Event) => void (event.composedPath().includes(host.current!) || setOpen(false));
    addEventListener("pointerdown", closeIfOutside);
    return () => removeEventListener("pointerdown", closeIfOutside);
  }, []);
  return (
    <span class="menu" ref={host} onKeyDown={(event) => event.key === "Escape" && close()}>
      <button aria-label={props.label} aria-expanded={isOpen} onClick={() => setOpen(!isOpen)}>
        {props.title}
      </button>
      {isOpen && (
        <div class={props.opensLeft ? "card left" : "card"} role="dialog" aria-label={props.label}>
          {props.children(close)}
        </div>
      )}
    </span>
  );
}

export function Pager(props: { page: number; size: number; total: number; onChange: (page: number) => void }) {
  const { page, size, total, onChange } = props;
  if (total <= size && page === 0) return null;
  const end = Math.min((page + 1) * size, total);
  return (
    <footer class="pager">
      {format.number(Math.min(page * size + 1, end))}–{format.number(end)} of {format.number(total)}
      <button disabled={page === 0} onClick={() => onChange(page - 1)}>
        Previous
      </button>
      <button disabled={end === total} onClick={() => onChange(page + 1)}>
        Next
      </button>
    </footer>
  );
}

/** A heading, a cell, and a class for both. */
export type GridColumn<R> = [string, (row: R) => ComponentChildren, string?];

export function Grid<R>(props: {
  rows: R[];
  columns: GridColumn<R>[];
  empty: string;
  size?: number;
  id?: (row: R) => string;
}) {
  const { rows, columns, empty, size = 25, id } = props;
  const [asked, setPage] = useState(0);
  if (!rows.length) return <Empty>{empty}</Empty>;
  const page = Math.min(asked, Math.ceil(rows.length / size) - 1);
  return (
    <>
      <div class="grid" tabIndex={0}>
        <table>
          <thead>
            <tr>
              {columns.map(([heading, , kind]) => (
                <th class={kind}>{heading}</th>
              ))}
            </tr>
          </thead>
          <tbody>
            {rows.slice(page * size, (page + 1) * size).map((row) => (
              <tr key={id?.(row)}>
                {columns.map(([, cell, kind]) => (
                  <td class={kind}>{cell(row)}</td>
                ))}
              </tr>
            ))}
          </tbody>
        </table>
      </div>
      <Pager page={page} size={size} total={rows.length} onChange={setPage} />
    </>
  );
}

/** For a page about the table that the address names, or else the first. */
export function OnTable({ children }: { children: (table: Table, chooser: ComponentChildren) => ComponentChildren }) {
  const { value: tables, error } = useTables();
  const { page, fields } = useAddress();
  if (!tables) return <Problem error={error} />;
  const name = fields.get("table") ?? tables[0]?.name;
  const table = tables.find((it) => it.name === name);
  if (!table) {
    return (
      <Empty>
        {name ? `There is no table ${name}.` : "There are no tables yet."} <a href="#new-table">Create one</a>
        {tables.length > 0 && (
          <>
            , or <a href={link(page)}>choose another</a>
          </>
        )}
        .
      </Empty>
    );
  }
  const choose = (table: string) => (location.hash = link(page || "query", { table }));
  return (
    <>
      {children(table, <Select label="Table" value={name} options={tables.map((it) => it.name)} onChange={choose} />)}
    </>
  );
}
