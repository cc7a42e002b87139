# The console

## The built files are committed

`cargo run --release -- demo` has to lead to the console on a machine that has only Rust. A `build.rs` that runs npm would
break that, and plain scripts without a build would give up types and a real editor. So `console/dist` is in git, and
`npm run check` builds it again and compares. It is 520 kB (177 kB compressed). Nine tenths of that is `vendor.js`, which
changes only when the libraries or our imports from them do, so most edits add 44 kB to the history.

## The timeline has a route of its own

The plan was to aggregate `sys.segments` in SQL. But that table is built whole for each query, all thirteen columns for
every segment of every table, whatever the `WHERE`, and the page refreshes every second. It also lacks the tails, which
are what moves at a handoff. `GET /v1/tables/T/timeline` walks only the window, by the catalog's index, and answers with
bars on a grid of 64 steps and one page of segments.

With 60,000 real segments, the broker's CPU for one request (the mean of ten, on a busy machine):

| | CPU | Reply |
|---|---|---|
| `sys.segments`, grouped by origin and month | 69 ms | 0.5 kB |
| The route, whole table | 19 ms | 6 kB |
| The route, one day (1,440 segments) | 1 ms | 13 kB |

`cargo run --release -p baton-testkit --example scale -- target/release/baton --segments 60000 --servers 3 --ingesters 2`

A million was not measured. In proportion, the whole table would take 0.3 s, against 1.2 s in SQL, and a zoomed view what
it takes now. So the gain for the whole table is only 3.6 times, and the page also rests four times as long as each
refresh took. Totals kept in the catalog's index would be the next step.

## Only a query knows what is unavailable

Marking the segments whose servers are down would be wrong both ways: any other server can read them from deep storage,
and a live server may have a damaged file. So the page runs a count with `allow_partial`, past caches and summaries, and
draws the broker's own `missing`. That touches every file in view, so it is a button and does not refresh.

## What the browser made hard

- **A policy without `unsafe-inline`.** CodeMirror adds a `<style>` to the page, except in a shadow root, where it adopts a
  style sheet; so the editor lives in one. I thought that was all. The browser test, which fails on any breach of the
  policy, found two more: the error's underline was a `data:` image, and Chromium itself writes an inline style when one
  types over highlighted text.
- **`JSON.parse` is silently wrong** for longs beyond 2^53, and cannot tell `1.0` from `1`, which an ingester can. Numbers
  are rewritten before parsing: the large ones into their digits, and for inference into a stand-in of their kind.
- **A 401 with a Basic challenge** makes a browser open its own password box, unless the request omits credentials.
- Screenshots of a cluster without servers showed an empty partial list saying "No events in this range". No test had
  minded, because the page's warning was there too.

## Explore asks for the earlier period separately

A comparison could be one query, with `FILTER (WHERE __time ...)` on each aggregate. But "a week before" would then scan the whole
week between two hours, and a filter on the time inside an aggregate changes at every refresh, so nothing could be reused. With a
query for each window, both are ordinary sliding windows. A list first finds its top values, and then asks for just those in the
earlier window, so a value that was not in the earlier top eight still gets its true change. The price is twice the queries.

The earlier window's buckets are moved with it, through the origin of `TIME_FLOOR`. Otherwise a window that was dragged out by hand, and so is
no whole number of buckets long, would be drawn beside buckets that cover other times.

- `NOT IN` drops the rows where the column is null, which nobody means by "exclude Germany". The filter keeps them.
- Changes were first green and red. The first screenshot showed latency rising by 14% in green, so they are now blue and brown.

## The demo has a generator of its own

It used the one of `baton bench`, whose events can be recomputed by any checker, and whose names are `c1` and `adv-2`. Its history was flat at
one event a second, and its stream ran at 2,000, so any chart was either almost empty or one tall bar. The stream now goes on at the rate of
the history. That is only two events a second, but 2,000 for a month would be five billion rows to load. The five million of the default took 3 s from the
command to the first answer, on 32 busy cores. The table declares no sort key and no summaries, so that the Tuning page has choices to explain: a sort key
came about a minute after Explore was left open on one advertiser.
