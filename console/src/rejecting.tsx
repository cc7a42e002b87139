// A complete answer counts only the events that were stored, so the pages about a table say when some are not.

import { sql } from "./api";
import * as format from "./format";
import { link, useAddress, useLoad } from "./hooks";

const REFRESH_INTERVAL_MS = 5_000;

/** The window is that of `rejecting` in /v1/status, which only the cluster's admins may read. */
const RECENTLY = `SELECT rejected, last_rejected FROM sys.ingestion
  WHERE table_name = ? AND last_rejected > NOW() - INTERVAL '5' MINUTE`;
const COMMONEST_REASON = `SELECT reason FROM sys.rejected WHERE table_name = ? GROUP BY 1 ORDER BY COUNT(*) DESC LIMIT 1`;

export function Rejecting({ table }: { table: string }) {
  const firstRow = async (query: string, signal: AbortSignal) =>
    (await sql(query, { parameters: [table] }, signal)).rows.at(0);
  const recent = useLoad((signal) => firstRow(RECENTLY, signal), [table], REFRESH_INTERVAL_MS).value;
  // The reasons are read from deep storage, so they are not refreshed.
  const reason = useLoad(async (signal) => recent && firstRow(COMMONEST_REASON, signal), [table, !recent]).value;
  const { page } = useAddress();
  if (!recent) return null;
  return (
    <div class="notice warn" role="alert">
      <b>The table {table} is rejecting events,</b> which no answer counts: {format.number(recent[0])} so far, the last
      at {format.time(recent[1] as string)}. {reason && ["The commonest reason is ", <code>{reason[0]}</code>, ". "]}
      {page !== "table" && <a href={link("table", { table })}>Mend the table, and replay them.</a>}
    </div>
  );
}
