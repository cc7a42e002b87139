// The query that this tab is running, or ran last. It outlives the Query page, and one that may take hours outlives a reload.

import { followLongSql, sql, startLongSql, type Answer, type Options } from "./api";
import { createStore } from "./hooks";
import type { Outcome } from "./statement";

/** While a query is `running`, the `result` is that of the one before it. Only a long one has a `progress`. */
const store = createStore<Outcome & { running?: AbortController; progress?: number; text?: string }>({});

type Ask = (signal: AbortSignal, onProgress: (share: number) => void) => Promise<Answer>;

/** Stops the query, and shows nothing of it. */
function dismiss() {
  store.state.running?.abort();
  sessionStorage.removeItem("long query");
  store.set({});
}

/** `started` is by the wall clock, which a reload does not reset. */
async function show(text: string, started: number, ask: Ask) {
  const running = new AbortController();
  const isLatest = () => store.state.running === running;
  store.set({ result: store.state.result, running });
  const outcome: Outcome = await ask(
    running.signal,
    (progress) => isLatest() && store.set({ ...store.state, progress }),
  ).then(
    (answer) => ({ result: { text, answer, ms: Date.now() - started } }),
    (error) => ({ error }),
  );
  if (!isLatest()) return;
  sessionStorage.removeItem("long query");
  store.set({ ...outcome, text });
}

function run(text: string, options: Options | "long") {
  const started = Date.now();
  store.state.running?.abort();
  sessionStorage.removeItem("long query");
  return show(text, started, async (signal, onProgress) => {
    if (options !== "long") return sql(text, options, signal);
    onProgress(0);
    const id = await startLongSql(text, {});
    if (!signal.aborted) sessionStorage.setItem("long query", JSON.stringify({ id, text, started }));
    return followLongSql(id, onProgress, signal);
  });
}

const left = JSON.parse(sessionStorage.getItem("long query") ?? "null");
if (left) show(left.text, left.started, (signal, onProgress) => followLongSql(left.id, onProgress, signal));

export const useRunningQuery = () => ({ ...store.use(), run, dismiss });
