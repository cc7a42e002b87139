// The SQL statement that this tab is running, or ran last. It outlives the Query page, and its key outlives a reload.

import { call, change, newKey, type Answer, type ApiError } from "./api";
import { createStore } from "./hooks";

export type Result = { text: string; answer: Answer; ms: number };
export type Outcome = { result?: Result; error?: ApiError };

/** The same text is not run again this soon after its start, since that is a double press. */
const REPEAT_GUARD_MS = 1_000;
const CANCEL_INTERVAL_MS = 250;

/** Whether the text changes something, and so is not safe to repeat. */
export function isStatement(text: string) {
  for (let at = 0, depth = 0; at < text.length; at++) {
    if (text.startsWith("/*", at)) [at, depth] = [at + 1, depth + 1];
    else if (depth > 0 && text.startsWith("*/", at)) [at, depth] = [at + 1, depth - 1];
    else if (depth > 0 || /\s/.test(text[at])) continue;
    else if (text.startsWith("--", at)) at += text.slice(at).search(/$/m);
    else return /^(create|insert|drop|alter)\b/i.test(text.slice(at));
  }
  return false;
}

/** A statement whose outcome its user has not seen. No other one runs until it has been repeated with its key, or forgotten. */
type Unsettled = { text: string; key: string; label: string };
const unsettled = (): Unsettled | null => JSON.parse(sessionStorage.getItem("statement") ?? "null");
const settle = () => sessionStorage.removeItem("statement");

/** `why` the outcome of the statement `text` is not known, and whether another one was `refused` for that. */
export type Doubt = { text: string; why: string; refused?: boolean };

const store = createStore<Outcome & { isRunning?: boolean; doubt?: Doubt }>(
  unsettled() ? { doubt: { text: unsettled()!.text, why: "The page was reloaded while this statement ran" } } : {},
);
let last = { text: "", started: -Infinity };

// The reply may come while the browser asks whether to leave, and then nobody sees it. Only a further input shows that they stayed.
let mayBeLeaving = false;
addEventListener("beforeunload", (event) => store.state.isRunning && ((mayBeLeaving = true), event.preventDefault()));
function noteStay() {
  if (mayBeLeaving && !store.state.isRunning && !store.state.doubt) settle();
  mayBeLeaving = false;
}
addEventListener("pointerdown", noteStay, true);
addEventListener("keydown", noteStay, true);

async function run(typed: string) {
  const [started, { isRunning, doubt }] = [performance.now(), store.state];
  if (isRunning || (typed === last.text && started - last.started < REPEAT_GUARD_MS && !doubt)) return;
  if (doubt && doubt.text.trim() !== typed.trim()) return store.set({ doubt: { ...doubt, refused: true } });
  last = { text: typed, started };
  const { text, key, label } = doubt ? unsettled()! : { text: typed, key: newKey(), label: `console-${newKey()}` };
  sessionStorage.setItem("statement", JSON.stringify({ text, key, label }));
  store.set({ isRunning: true });
  const sent = change<Answer>("POST", "sql", { query: text, label }, {}, { key, isRepeat: !!doubt });
  const outcome: Outcome = await sent.then(
    (answer) => ({ result: { text, answer, ms: performance.now() - started } }),
    (error) => ({ error }),
  );
  if (outcome.error?.code === "outcome_unknown") {
    return store.set({ doubt: { text, why: "This statement got no clear reply" } });
  }
  if (!mayBeLeaving) settle();
  store.set(outcome);
}

/** Only the statement's own reply tells whether this came in time. It is sent until then, since it may also come too early. */
async function cancel() {
  const [running, { label }] = [store.state, unsettled()!];
  while (store.state === running) {
    await call("DELETE", `queries/${label}`).catch(() => {});
    await new Promise((resume) => setTimeout(resume, CANCEL_INTERVAL_MS));
  }
}

/** Makes way for a query's outcome. A doubt stays. */
function dismiss() {
  const { doubt } = store.state;
  last = { text: "", started: -Infinity };
  store.set({ doubt: doubt && { ...doubt, refused: false } });
}

const forget = () => (settle(), store.set({}));

export const useStatement = () => ({ ...store.use(), run, cancel, dismiss, forget });
