// The SQL statement that this tab is running, or ran last. It outlives the Query page, and its key outlives a reload.

import { useEffect, useState } from "preact/hooks";
import { ApiError, call, change, newKey, type Answer } from "./api";

export type Result = { text: string; answer: Answer; ms: number };
export type Outcome = { result?: Result; error?: ApiError };

/** The same text is not run again this soon after its start, since that is a double click or a held key. */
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

/** A statement whose outcome is not known. To run its text again is to repeat it with its key. */
type Unsettled = { text: string; key: string; label: string };
const unsettled = (): Unsettled | null => JSON.parse(sessionStorage.getItem("statement") ?? "null");

const inDoubt = (why: string) =>
  new ApiError(
    "outcome_unknown",
    `${why}, so it may or may not have taken effect. Run the same text again, and it takes effect exactly once.`,
  );

let state: Outcome & { isRunning?: boolean } = unsettled()
  ? { error: inDoubt("The page was reloaded before the last statement was answered") }
  : {};
let last = { text: "", started: -Infinity };
let onChange = () => {};
const show = (next: typeof state) => ((state = next), onChange());

addEventListener("beforeunload", (event) => state.isRunning && event.preventDefault());

async function run(text: string) {
  const started = performance.now();
  if (state.isRunning || (text === last.text && started - last.started < REPEAT_GUARD_MS)) return;
  last = { text, started };
  const isRepeat = unsettled()?.text === text;
  const { key, label } = isRepeat ? unsettled()! : { key: newKey(), label: `console-${newKey()}` };
  sessionStorage.setItem("statement", JSON.stringify({ text, key, label }));
  show({ isRunning: true });
  const outcome: Outcome = await change<Answer>("POST", "sql", { query: text, label }, {}, { key, isRepeat }).then(
    (answer) => ({ result: { text, answer, ms: performance.now() - started } }),
    (error) => ({ error }),
  );
  if (outcome.error?.code === "outcome_unknown") return show({ error: inDoubt("The statement got no clear reply") });
  sessionStorage.removeItem("statement");
  show(outcome);
}

/** Only the statement's own reply tells whether this came in time. It is sent until then, since it may also come too early. */
async function cancel() {
  const [running, { label }] = [state, unsettled()!];
  while (state === running) {
    await call("DELETE", `queries/${label}`).catch(() => {});
    await new Promise((resume) => setTimeout(resume, CANCEL_INTERVAL_MS));
  }
}

/** Makes way for a query's outcome. */
const dismiss = () => ((last = { text: "", started: -Infinity }), show({}));

export function useStatement() {
  const [, setSeen] = useState(state);
  useEffect(() => {
    (onChange = () => setSeen(state))();
    return () => void (onChange = () => {});
  }, []);
  return { ...state, run, cancel, dismiss };
}
