// The broker's /v1, as docs/reference/api.md describes it.

export const COLUMN_TYPES = [
  "string",
  "long",
  "double",
  "boolean",
  "timestamp",
  "date",
  "string[]",
  "long[]",
  "double[]",
  "boolean[]",
  "json",
] as const;
export type ColumnType = (typeof COLUMN_TYPES)[number];
export type Column = { name: string; type: ColumnType };
/** A long that a JavaScript number cannot hold comes as its digits. An array or a JSON value comes as its text. */
export type Value = string | number | boolean | null;
export const isNested = ({ type }: Column) => type === "json" || type.endsWith("[]");
export const isNumber = ({ type }: Column) => type === "long" || type === "double";
export type Missing = { from: string; to: string; reason: string; table: string };

/** A table that may lack the events logged after `fresh_to`. If `lag_ms` is null, it may lack any. */
export type Stale = { table: string; fresh_to: string; lag_ms: number | null; reason: string };

/** The lowest and the highest that an estimated cell's true value is likely to be. */
export type Bounds = [low: number | string, high: number | string];

/** An end that nothing bounds comes as the largest long or double. This makes it infinite. */
export function ends(bounds: Bounds) {
  const isOpen = (end: number) => Math.abs(end) === 2 ** 63 || Math.abs(end) === Number.MAX_VALUE;
  return bounds.map(Number).map((end) => (isOpen(end) ? end * Infinity : end));
}

export type Answer = {
  columns: Column[];
  rows: Value[][];
  exact: boolean;
  /** An estimate has these. `bounds` has the shape of `rows`, with null for each cell that is not estimated. */
  bounds?: (Bounds | null)[][];
  confidence?: number;
  /** `unseen` bounds any group that is not in `rows`. The first `certain_rows` of a top-N are in the true one. */
  estimate?: { unseen: (Bounds | null)[] | null; certain_rows: number | null };
  complete: boolean;
  missing: Missing[];
  stale: Stale[];
  as_of: {
    version: number;
    now: string;
    expired_before: Record<string, string>;
    offsets: Record<string, Record<string, number>>;
  };
  /** All are null if a row filter applied. */
  stats: Record<"rows_read" | "pieces" | "nodes", number | null>;
};

export type DeclaredColumn = Column & { from?: string; format?: string; as?: string; was?: string; stored?: boolean };

/** The fields of a table file that the console looks at. It keeps all others as they are. */
export type Table = {
  name: string;
  columns: DeclaredColumn[];
  source: { kafka?: string; credentials?: Record<string, string> };
  chunk: string;
  replicas: number;
  retention?: string;
  keep?: { local?: string; raw?: string };
  dedupe?: { by: string[]; within: string };
  tenant?: string;
  key?: string[];
  version?: string;
  deleted?: string;
  sort_by?: string[];
  indexes?: string[];
  tuning?: "auto" | "off";
};

export const hasTime = (table: Table) => table.columns.some((it) => it.name === "__time");

/** What a column is for in its table, in words. */
export function rolesOf({ key, version, tenant, dedupe }: Table, column: string) {
  const columns = { key, version: [version], tenant: [tenant], "event id": dedupe?.by };
  return Object.entries(columns).flatMap(([role, names]) =>
    Array.isArray(names) && names.includes(column) ? role : [],
  );
}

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

export type TableStatus = Record<"segments" | "rows" | "bytes" | "rejected" | "filtered" | "too_old", number> & {
  duplicates: number;
  unread_fields: Record<string, number>;
  name: string;
  lag: number | null;
  rejecting: boolean;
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
  restarted: string | null;
};

export type Job = Record<"table" | "kind" | "interval" | "node" | "started", string> & {
  rows: number;
  ended: string | null;
  error: string | null;
};

export type Status = {
  settled: boolean;
  problems: string[];
  leader: string | null;
  nodes: Node[];
  tables: TableStatus[];
  jobs: Job[];
};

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

/** A string, a number, or a bracket or comma. */
const JSON_TOKENS = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*|[[\]{},]/g;

/** Rewrites a reply so that the cells of its arrays and JSON values are strings, which keep every digit. */
function quoteNestedCells(json: string, columns: Column[]) {
  const rowsAt = json.indexOf('"rows":[') + '"rows":'.length;
  let [quoted, copied, depth, column, cellAt] = ["", 0, 0, 0, 0];
  for (const { 0: token, index } of json.slice(rowsAt).matchAll(JSON_TOKENS)) {
    const at = rowsAt + index;
    if (depth === 2 && (token === "," || token === "]")) {
      const cell = json.slice(cellAt, at);
      if (isNested(columns[column++]) && cell !== "null") {
        [quoted, copied] = [quoted + json.slice(copied, cellAt) + JSON.stringify(cell), at];
      }
      cellAt = at + 1;
    }
    if (token === "[" && depth === 1) [column, cellAt] = [0, at + 1];
    depth += token === "[" || token === "{" ? 1 : token === "]" || token === "}" ? -1 : 0;
    if (depth === 0) break;
  }
  return quoted + json.slice(copied);
}

/** `JSON.parse` would round the longs beyond 2^53. */
function parseExactly(json: string) {
  const isLarge = (token: string) => /^-?\d+$/.test(token) && !Number.isSafeInteger(+token);
  const parse = (json: string) => JSON.parse(json.replace(JSON_TOKENS, (it) => (isLarge(it) ? `"${it}"` : it)));
  const reply = parse(json);
  return reply?.rows && reply.columns?.some(isNested) ? parse(quoteNestedCells(json, reply.columns)) : reply;
}

type Headers = Record<string, string>;

/** Gives the reply's body, parsed, and its ETag. */
async function send(method: string, path: string, body?: unknown, signal?: AbortSignal, given?: Headers) {
  const headers = { ...given };
  if (token.get()) headers.Authorization = `Bearer ${token.get()}`;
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
  if (response.ok) return { reply: text && parseExactly(text), etag: response.headers.get("ETag") };
  if (response.status === 401) token.onRefused();
  const { code, message, missing } = text[0] === "{" ? JSON.parse(text) : ({} as ApiError);
  throw new ApiError(code ?? "internal", message ?? `The reply was ${response.status}.`, missing);
}

export const call = async <T>(...request: Parameters<typeof send>): Promise<T> => (await send(...request)).reply;

export async function readTable(name: string, signal?: AbortSignal): Promise<{ table: Table; revision: string }> {
  const { reply, etag } = await send("GET", `tables/${name}`, undefined, signal);
  if (!etag) throw new ApiError("internal", "The reply has no ETag. Does a proxy remove it?");
  return { table: reply, revision: etag };
}

/** The errors after which a change may or may not have been made. */
const OUTCOME_UNKNOWN = ["unreachable", "outcome_unknown", "internal"];
const CHANGE_RETRY_TIMEOUT_MS = 30_000;
const CHANGE_RETRY_PAUSE_MS = 500;

/** The errors of a repeat that say nothing of its first copy: those that may pass, and those that will not. */
const PASSING = ["unavailable", "overloaded"];
const INCONCLUSIVE = ["cancelled", "deadline", "forbidden", "unauthenticated", "missing_data", "stale"];

/** `crypto.randomUUID` is missing on pages that are served over plain HTTP. */
export const newKey = () => crypto.getRandomValues(new Uint32Array(4)).join("-");

/** Sends a request that changes something. It gets a key, so that it can be repeated while its outcome is unknown. */
export async function change<T>(
  method: string,
  path: string,
  body?: unknown,
  headers?: Headers,
  { key, isRepeat } = { key: newKey(), isRepeat: false },
): Promise<T> {
  let [inDoubt, deadline] = [isRepeat, Infinity];
  for (;;) {
    try {
      return await call<T>(method, path, body, undefined, { ...headers, "Idempotency-Key": key });
    } catch (error) {
      const { code } = error as ApiError;
      inDoubt = OUTCOME_UNKNOWN.includes(code) || (inDoubt && [...PASSING, ...INCONCLUSIVE].includes(code));
      if (!inDoubt) throw error;
      deadline = Math.min(deadline, Date.now() + CHANGE_RETRY_TIMEOUT_MS);
      if (Date.now() > deadline || INCONCLUSIVE.includes(code)) {
        throw new ApiError("outcome_unknown", "No clear reply came. The change may yet take effect, so look first.");
      }
    }
    await new Promise((resume) => setTimeout(resume, CHANGE_RETRY_PAUSE_MS));
  }
}

export const get = <T>(path: string, signal?: AbortSignal) => call<T>("GET", path, undefined, signal);

export type Options = Partial<Record<"allow_partial" | "cache" | "summaries" | "estimate", boolean>> & {
  parameters?: Value[];
  label?: string;
};

export const sql = (query: string, options: Options, signal?: AbortSignal) =>
  call<Answer>("POST", "sql", { query, label: "console", ...options }, signal);

/** An answer's rows, as objects with a field for each column. */
export const records = <R>({ columns, rows }: Answer) =>
  rows.map((row) => Object.fromEntries(columns.map(({ name }, i) => [name, row[i]])) as R);

type QueryStatus = { state: "running" | "done" | "failed"; progress?: number };
const POLL_INTERVAL_MS = 500;

/** Starts an asynchronous query, and gives its id. */
export const startLongSql = async (query: string, options: Options) =>
  (await change<{ id: string }>("POST", "queries", { query, label: "console", ...options })).id;

type OnProgress = (share: number) => void;

export const longSql = async (query: string, options: Options, onProgress: OnProgress, signal: AbortSignal) =>
  followLongSql(await startLongSql(query, options), onProgress, signal);

/** Waits for an asynchronous query. Aborting cancels it, and a result is removed once it has been fetched. */
export async function followLongSql(id: string, onProgress: OnProgress, signal: AbortSignal) {
  const path = `queries/${id}`;
  // The query goes on while its broker cannot be reached.
  const unlessAway = (error: ApiError): QueryStatus => {
    if (error.code !== "unreachable") throw error;
    return { state: "running" };
  };
  try {
    for (;;) {
      const { state, progress } = await get<QueryStatus>(path, signal).catch(unlessAway);
      // The result of a query that has failed is its error.
      if (state !== "running") return await get<Answer>(`${path}/result`, signal);
      onProgress(progress ?? 0);
      await new Promise((resume) => setTimeout(resume, POLL_INTERVAL_MS));
    }
  } finally {
    call("DELETE", path).catch(() => {});
  }
}

export const quoted = (name: string) => `"${name.replaceAll('"', '""')}"`;
