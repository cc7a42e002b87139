// The events that a table has rejected and kept: why, and replaying or discarding them.

import { useState } from "preact/hooks";
import { call, change, sql, type ApiError } from "../api";
import * as format from "../format";
import { useAction, useLoad } from "../hooks";
import { Card, Grid, Problem } from "../ui";

const REFRESH_INTERVAL_MS = 5_000;
/** A batch is refused if the coordinator has merged its files meanwhile, which a further try soon gets past. */
const TRIES = 5;
const REASONS = `SELECT reason, MIN(event), SUM(COUNT(*)) OVER () FROM sys.rejected WHERE table_name = ? GROUP BY 1 ORDER BY COUNT(*) DESC LIMIT 5`;

type Count = "accepted" | "rows" | "deleted" | "filtered" | "too_old" | "rejected" | "lost";
type Batch = Record<Count, number> & { done: boolean; up_to: number; reason: string | null };

async function replayBatch(table: string, up_to?: number) {
  for (let tries = 1; ; tries++) {
    try {
      return await change<Batch>("POST", `tables/${table}/replay`, { up_to });
    } catch (error) {
      if ((error as ApiError).code !== "conflict" || tries === TRIES) throw error;
    }
  }
}

export function Rejected({ table }: { table: string }) {
  const [batches, setBatches] = useState<Batch[]>();
  const [isDiscarding, setDiscarding] = useState(false);
  const { busy, error, act } = useAction();
  const path = `tables/${table}/rejected`;
  const count = (signal: AbortSignal) =>
    call<{ events: number; before: number }>("DELETE", `${path}?dry_run=true`, undefined, signal);
  const { events: kept, before } = useLoad(count, [busy], REFRESH_INTERVAL_MS).value ?? {};
  // The reasons are read from deep storage, so they are not refreshed.
  const reasons = useLoad(async (signal) => kept && sql(REASONS, { parameters: [table] }, signal), [!kept, busy]).value;

  const replay = act(async () => {
    const all: Batch[] = [];
    setBatches([]);
    for (let batch; !(batch = await replayBatch(table, all[0]?.up_to)).done; setBatches([...all])) all.push(batch);
  });
  // Only the events that the button has counted are discarded.
  const discard = act(() =>
    change("DELETE", `${path}?before=${before}&events=${kept}`).then(
      () => (setDiscarding(false), setBatches(undefined)),
    ),
  );
  if (!kept && !batches) return null;
  return (
    <Card title="Rejected events" aside={`${format.count(kept ?? 0, "event")} can be replayed`}>
      {batches && <Report batches={batches} isRunning={busy} />}
      {!!kept && !!reasons && !batches && Number(reasons.rows[0]?.[2]) > kept && (
        <p class="hint">
          Some of these reasons are of events that have been replayed. A replay tells what is still wrong.
        </p>
      )}
      {!!kept && !!reasons && !batches && (
        <Grid
          rows={reasons.rows}
          empty="The sample of rejected events has none of them."
          columns={[
            ["Reason", (row) => row[0], "text"],
            ["For example", (row) => <code class="muted">{format.shortened(String(row[1]))}</code>, "text"],
          ]}
        />
      )}
      <Problem error={error} />
      {!!kept && (
        <footer class="toolbar">
          {isDiscarding ? (
            <>
              <button class="danger" disabled={busy} onClick={discard}>
                Discard {format.count(kept, "event")} for good
              </button>
              <button onClick={() => setDiscarding(false)}>Keep them</button>
            </>
          ) : (
            <>
              <button class="primary" disabled={busy} onClick={replay}>
                Replay
              </button>
              <button disabled={busy} onClick={() => setDiscarding(true)}>
                Discard them…
              </button>
              <span class="muted">Mend the table and save it first. No event is stored twice.</span>
            </>
          )}
        </footer>
      )}
    </Card>
  );
}

function Report({ batches, isRunning }: { batches: Batch[]; isRunning?: boolean }) {
  const total = (count: Count) => batches.reduce((sum, batch) => sum + batch[count], 0);
  const say = (count: Count, noun: string, what: string) =>
    total(count) > 0 && ` ${what}: ${format.count(total(count), noun)}.`;
  const reason = batches.find((it) => it.reason)?.reason;
  return (
    <div class={`notice ${total("rejected") || total("lost") ? "warn" : "good"}`} role="status">
      {isRunning ? "So far replayed" : "Replayed"} {format.count(total("accepted"), "event")}, which gave{" "}
      {format.count(total("rows"), "row")}.{say("filtered", "event", "Without a row")}
      {say("deleted", "row", "Left out as deleted or replaced")}
      {say("too_old", "row", "Older than the retention")}
      {say("lost", "event", "Lost from deep storage")}
      {say("rejected", "event", "Rejected again, and kept")} {reason && <code>{reason}</code>}
    </div>
  );
}
