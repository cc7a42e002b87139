// Says which of a table's rows count, and whose they are: its key, its dropping of duplicates and its tenant column.

import { get, type Status, type Table } from "../api";
import * as format from "../format";
import { useLoad } from "../hooks";
import { Card } from "../ui";

const REFRESH_INTERVAL_MS = 5_000;

export function Rules({ table }: { table: Table }) {
  const { name, key, version, deleted, dedupe, tenant } = table;
  if (!key?.length && !dedupe && !tenant) return null;
  return (
    <Card title="Rows">
      {!!key?.length && (
        <p class="hint">
          Queries see one row for each <code>{key.join(", ")}</code>:{" "}
          {version ? (
            <>
              that with the highest <code>{version}</code>
            </>
          ) : (
            "the one saved last"
          )}
          .
          {deleted && (
            <>
              {" "}
              A key has no row if that one meets <code>{deleted}</code>.
            </>
          )}
        </p>
      )}
      {dedupe && (
        <p class="hint">
          An event is dropped if its <code>{dedupe.by.join(", ")}</code> was seen within {dedupe.within}.{" "}
          <Duplicates table={name} />
        </p>
      )}
      {tenant && (
        <p class="hint">
          Each value of <code>{tenant}</code> is a tenant, whose rows are stored together.
        </p>
      )}
    </Card>
  );
}

/** Only the cluster's admins may see the status, so others get no count. */
function Duplicates({ table }: { table: string }) {
  const { value } = useLoad((signal) => get<Status>("status", signal), [], REFRESH_INTERVAL_MS);
  const count = value?.tables.find((it) => it.name === table)?.duplicates;
  return count === undefined ? null : <>That has dropped {format.count(count, "duplicate")} so far.</>;
}
