// The broker's /v1, as docs/api.md describes it.

export type ColumnType = "timestamp" | "string" | "long" | "double" | "boolean";
export type Column = { name: string; type: ColumnType };
/** A long that a JavaScript number cannot hold comes as its digits. */
export type Value = string | number | boolean | null;
export type Missing = { from: string; to: string; reason: string; table: string };

export type Answer = {
  columns: Column[];
  rows: Value[][];
  complete: boolean;
  missing: Missing[];
  as_of: { version: number; now: string; offsets: Record<string, Record<string, number>> };
  stats: { rows_read: number; pieces: number; nodes: number };
};

export type Table = { name: string; columns: Column[]; source: { kafka?: string }; chunk: string; replicas: number };

export type Partition = {
  partition: number;
  state: string;
  reason: string | null;
  lag: number | null;
  leader: string | null;
  follower: string | null;
  offsets: { cut: number; sealed: number; saved: number };
};

export type Mask = { version: number; at: string; interval: string; cause: string; restorable: boolean };

export type TableStatus = Record<"segments" | "rows" | "bytes" | "lag" | "rejected", number> & {
  name: string;
  under_replicated: number;
  jobs_due: number;
  problem: string | null;
  partitions: Partition[];
  masks: Mask[];
};

export type Node = Record<"name" | "role" | "state" | "address" | "zone", string> & {
  segments: number;
  bytes: number;
  problem: string | null;
};

export type Job = Record<"table" | "kind" | "interval" | "node" | "started", string> & {
  rows: number;
  ended: string | null;
  error: string | null;
};

export type Status = { settled: boolean; leader: string | null; nodes: Node[]; tables: TableStatus[]; jobs: Job[] };

export class ApiError extends Error {
  constructor(
    readonly code: string,
    message: string,
    readonly missing: Missing[] = [],
  ) {
    super(message);
  }
}

/** The token lives as long as the tab. */
export const token = {
  get: () => sessionStorage.getItem("token"),
  set: (value: string) => sessionStorage.setItem("token", value),
  onRefused: () => {},
};

/** Rewrites each number in a JSON text, and nothing inside its strings. */
export function replaceNumbers(json: string, replace: (digits: string) => string) {
  return json.replace(/"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g, (it) => (it[0] === '"' ? it : replace(it)));
}

/** `JSON.parse` would round the longs beyond 2^53. */
export function parseExactly(json: string) {
  return JSON.parse(replaceNumbers(json, (it) => (/^-?\d+$/.test(it) && !Number.isSafeInteger(+it) ? `"${it}"` : it)));
}

export async function call<T>(method: string, path: string, body?: unknown, signal?: AbortSignal): Promise<T> {
  const headers: HeadersInit = token.get() ? { Authorization: `Bearer ${token.get()}` } : {};
  let response, text;
  try {
    // With credentials, a 401 would make the browser ask for a password itself.
    response = await fetch(`/v1/${path}`, { method, headers, body: JSON.stringify(body), signal, credentials: "omit" });
    text = await response.text();
  } catch {
    throw signal?.aborted
      ? new ApiError("cancelled", "The query was cancelled.")
      : new ApiError("unreachable", "The broker does not answer.");
  }
  if (response.ok) return text && parseExactly(text);
  if (response.status === 401) token.onRefused();
  const { code, message, missing } = text[0] === "{" ? JSON.parse(text) : ({} as ApiError);
  throw new ApiError(code ?? "internal", message ?? `The reply was ${response.status}.`, missing);
}

export const get = <T>(path: string, signal?: AbortSignal) => call<T>("GET", path, undefined, signal);

type Options = { parameters?: Value[]; allow_partial?: boolean; cache?: boolean; summaries?: boolean; label?: string };

export const sql = (query: string, options: Options, signal?: AbortSignal) =>
  call<Answer>("POST", "sql", { query, label: "console", ...options }, signal);

export const quoted = (name: string) => `"${name.replaceAll('"', '""')}"`;
