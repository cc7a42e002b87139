# Following the README word for word

**Problem.** Every command had a test, but the README's own lines had never been run in order. We did so from a fresh clone, with a real Kafka, a
backfill, the console's dashboard, and each kind of node killed in turn. The clone was given already built dependencies, so the first build was not timed.

| What happened | Change |
|---|---|
| **The first command failed:** `cargo run` could not choose among four binaries | `default-run`, and `scripts/test` runs `cargo run` |
| `baton` was not on the path, the demo still had the port, and `baton up &` raced with the next line | The README says so, and uses two terminals |
| A topic whose events call their time `timestamp` had every event rejected, with no way out but to change its producers | `source.time_field` |
| `table create` said only "created" to that, to a wrong address and to a misspelt topic | It tries the topic's latest records, and says what is wrong. `status` points to `sys.rejected` |
| `baton advise events > table.json` emptied the user's table file when it failed | It writes another file |
| Nothing said where the dashboard is, or how to find a node to kill | The README does |

Loads, replacements, `advise` and the kills needed no change. Only a query sent while the one broker was down failed.

## `time_field`

| Option | |
|---|---|
| Let the time column have any name | `__time` is in the planner, the summaries, the file format and Druid's clients |
| Accept both names | An event with both would silently get whichever came last |
| **One name, for events and files alike** | Chosen. It is only the key under which the parser looks the column up, so it costs nothing for each event |

Changing the name used to reject the events that were acknowledged but not yet saved. Falling back on the former name would spare
them, but would go on giving events the wrong time in silence. So the update waits until the log's backlog is saved, or is refused.

Still missing: times in seconds, which are taken for January 1970, and nested fields.
