import { useEffect, useRef, useState } from "preact/hooks";
import { ApiError, get, type Table } from "./api";

/** `stale`: the value is from before a failure or an overdue refresh, or answers an earlier question. */
export type Loaded<T> = { value?: T; error?: ApiError; stale?: boolean };

/** However slow the cluster is, a page leaves it alone for this many times as long as the last refresh took. */
const REST = 4;
/** A refresh is overdue once it has taken this much longer than the one before it. */
const OVERDUE_MS = 15_000;

/** Loads whenever `key` changes, and again about `every` milliseconds while the tab can be seen. */
export function useLoad<T>(load: (signal: AbortSignal) => Promise<T>, key: unknown[], every?: number): Loaded<T> {
  const [state, setState] = useState<Loaded<T>>({});
  useEffect(() => {
    const stop = new AbortController();
    let timer: number | undefined, value: T | undefined, took: number | undefined;
    const later = (ms: number) => (timer = window.setTimeout(() => (document.hidden ? later(500) : refresh()), ms));
    const refresh = async () => {
      const started = performance.now();
      const error = new ApiError("timeout", "The broker is slow to answer, so this may be out of date.");
      if (took !== undefined)
        timer = window.setTimeout(() => setState({ value, error, stale: true }), took + OVERDUE_MS);
      const next = await load(stop.signal).then(
        (loaded) => ({ value: (value = loaded) }),
        (error) => ({ value, error, stale: true }),
      );
      if (stop.signal.aborted) return;
      clearTimeout(timer);
      took = performance.now() - started;
      setState(next);
      if (every) later(Math.max(every, Math.min(REST * took, 30_000)));
    };
    setState(({ value }) => ({ value, stale: true }));
    refresh();
    return () => (stop.abort(), clearTimeout(timer));
  }, [JSON.stringify(key), every]);
  return state;
}

/** State that outlives the page which shows it. One component at a time may `use` it. */
export function createStore<T>(first: T) {
  let onChange = () => {};
  const store = {
    state: first,
    set: (next: T) => ((store.state = next), onChange()),
    use() {
      const [, setSeen] = useState(store.state);
      useEffect(() => {
        (onChange = () => setSeen(store.state))();
        return () => void (onChange = () => {});
      }, []);
      return store.state;
    },
  };
  return store;
}

type Exact<T> = { value?: T; error?: ApiError; progress?: number };

/** Seeks the exact answer to an estimate once `start` is called. Another `key` cancels that, and forgets its outcome. */
export function useExact<T>(key: unknown) {
  const [state, setState] = useState<Exact<T> & { key?: unknown }>({});
  const running = useRef<AbortController | null>(null);
  const cancel = () => (running.current?.abort(), setState({}));
  useEffect(() => cancel, [key]);
  async function start(load: (onProgress: (share: number) => void, signal: AbortSignal) => Promise<T>) {
    running.current?.abort();
    const { signal } = (running.current = new AbortController());
    const show = (next: Exact<T>) => void (signal.aborted || setState({ ...next, key }));
    show({ progress: 0 });
    await load((progress) => show({ progress }), signal).then(
      (value) => show({ value }),
      (error) => show({ error }),
    );
  }
  const current: Exact<T> = state.key === key ? state : {};
  return { ...current, start, cancel };
}

/** How long a value must stay the same for typing to count as paused. */
const TYPING_PAUSE_MS = 250;

/** Follows a text, but only once it has stopped changing. */
export function useSettled(text: string) {
  const [settled, setSettled] = useState(text);
  useEffect(() => {
    const timer = setTimeout(() => setSettled(text), TYPING_PAUSE_MS);
    return () => clearTimeout(timer);
  }, [text]);
  return settled;
}

const withQueryableColumns = (table: Table) => ({
  ...table,
  columns: table.columns.filter((it) => it.stored !== false),
});

/** The tables, without the columns that only their expressions read. */
export const useTables = () =>
  useLoad(async (signal) => (await get<Table[]>("tables", signal)).map(withQueryableColumns), [], 10_000);

export const link = (page: string, fields: Record<string, string> = {}) => `#${page}?${new URLSearchParams(fields)}`;

/** A field may have several values. An empty text, an empty list and `undefined` each remove it. */
export type AddressChanges = Record<string, string | string[] | undefined>;

/** The page's present address, with some fields changed. */
export function addressWith(changes: AddressChanges) {
  const [page, query] = location.hash.slice(1).split("?");
  const fields = new URLSearchParams(query);
  for (const [name, values] of Object.entries(changes)) {
    fields.delete(name);
    [values || []].flat().forEach((value) => fields.append(name, value));
  }
  return `#${page}?${fields}`;
}

/** What a page shows is in its address, so that it can be shared and the back button undoes a step. */
export function useAddress() {
  const [hash, setHash] = useState(location.hash);
  useEffect(() => {
    const follow = () => setHash(location.hash);
    addEventListener("hashchange", follow);
    follow();
    return () => removeEventListener("hashchange", follow);
  }, []);
  const [page, query] = hash.slice(1).split("?");
  const change = (changes: AddressChanges) => void (location.hash = addressWith(changes));
  return { page, fields: new URLSearchParams(query), change };
}

/** Runs what a button asks for, and keeps its failure. */
export function useAction() {
  const [state, setState] = useState<{ busy?: boolean; error?: ApiError }>({});
  const act = (work: () => Promise<void>) => (event: Event) => {
    event.preventDefault();
    setState({ busy: true });
    work().then(
      () => setState({}),
      (error) => setState({ error }),
    );
  };
  return { ...state, act };
}
