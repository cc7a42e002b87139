// The console as the binary serves it, in Chromium, on one cluster. The tests run in order, and the last kills nodes.

import assert from "node:assert/strict";
import { execFileSync, execSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { after, afterEach, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { gzipSync } from "node:zlib";
import { chromium } from "playwright-core";
import { PATIENCE, installPython, produceRecord, startCluster, startKafka, startRegistry, until } from "./cluster.js";

const [ROWS, HUGE, MARKUP] = [3_000, "9007199254740993", "<img src=x onerror=alert(1)>"];
const [LARGE_ROWS, ESTIMATE_ROWS] = [36_000, 10_000];
const DAY_ONE = Date.parse("2020-01-01T00:00:00Z");
const lines = (count, event) => Array.from({ length: count }, (_, n) => JSON.stringify(event(n))).join("\n");

let cluster, kafka, browser, page;
/** Exceptions, breaches of the page's policy, and requests to any other address. */
const complaints = [];

before(async () => {
  [cluster, kafka] = await Promise.all([startCluster(), startKafka(["bid-requests", "otlp_spans"])]);
  const columns = Object.entries({ __time: "timestamp", colour: "string", shape: "string", n: "long" });
  const event = (n) => ({
    __time: DAY_ONE + n * 1_000,
    colour: ["red", "it's", null][n % 3],
    shape: n % 2 ? "box" : MARKUP,
    n,
  });
  for (const [name, rows] of Object.entries({ t: ROWS, large: LARGE_ROWS })) {
    await cluster.call("tables", { name, columns: columns.map(([name, type]) => ({ name, type })) });
    cluster.run(["load", name, cluster.file(`${name}.ndjson`, lines(rows, event))]);
  }

  const executablePath = process.env.CHROMIUM ?? execSync("command -v chromium").toString().trim();
  browser = await chromium.launch({ executablePath, timeout: PATIENCE });
  page = await browser.newPage({ colorScheme: "dark" });
  page.setDefaultTimeout(PATIENCE);
  page.on("pageerror", (error) => complaints.push(error.stack));
  page.on("console", (message) => /Security Policy/i.test(message.text()) && complaints.push(message.text()));
  page.on("request", (request) => request.url().includes(cluster.url) || complaints.push(request.url()));
});
afterEach(() => assert.deepEqual(complaints.splice(0), []));
after(async () => (await browser?.close(), await cluster?.stop(), await kafka?.stop()));

const open = (address) => page.goto(`${cluster.url}/#${address}`);
const card = (name) => page.getByRole("region", { name, exact: true });
const button = (name, within = page) => within.getByRole("button", { name });
const see = (text, within = page) => within.getByText(text).first().waitFor();

async function type(sql) {
  await page.getByRole("textbox", { name: "SQL" }).focus();
  await page.keyboard.press("ControlOrMeta+a");
  await page.keyboard.insertText(sql);
}

async function run(sql) {
  await type(sql);
  await page.keyboard.press("ControlOrMeta+Enter");
}

async function exported(name) {
  const [download] = await Promise.all([page.waitForEvent("download"), button(name).click()]);
  return [download.suggestedFilename(), readFileSync(await download.path(), "utf8")];
}

test("it asks for a token, under a strict policy, and keeps a theme", async () => {
  const policy = (await page.goto(cluster.url)).headers()["content-security-policy"];
  assert.match(policy, /^default-src 'none'/);
  assert.doesNotMatch(policy, /unsafe/);
  await page.getByLabel("Token").fill("wrong");
  await page.keyboard.press("Enter");
  await see("That token was refused");
  await page.getByLabel("Token").fill(cluster.token);
  await page.keyboard.press("Enter");
  await see("COUNT", card("Editor"));
  await button("Light theme").press("Enter");
  await page.reload();
  await button("Dark theme").waitFor();
});

test("a query that may take hours shows its progress, and then its answer or its error", async () => {
  await page.getByLabel("Let it take hours").check();
  await run("SELECT SUM(n) AS total FROM t");
  await see("total", card("Answer"));
  await run("SELECT nothing FROM t");
  await page.getByRole("alert").getByText("nothing").first().waitFor();
  await whileHalfDone(async () => {
    await run("SELECT 1");
    await page.locator("progress[value='0.5']").waitFor();
    await button("Cancel").click();
    await see("The query was cancelled.");
  });
  await page.reload();
});

test("Query completes names, marks errors, and shows and exports exact answers", async () => {
  await see("colour", page.getByRole("complementary"));
  await type("SELECT colo");
  await page.keyboard.press("Control+Space");
  await page.getByRole("option", { name: /^colour/ }).waitFor();
  await page.keyboard.press("Escape");

  const marked = (text) => page.locator(".cm-lintRange-error", { hasText: new RegExp(`^${text}$`) }).waitFor();
  await run("SELECT n\nFROM t a oops");
  await marked("oops");
  await run("SELECT colr FROM t");
  await marked("colr");
  await see("there is no column colr", page.getByRole("alert"));

  await run(`SELECT ${HUGE} AS huge, 'a,"b"' AS said, COUNT(*) AS n FROM t`);
  await page.getByRole("cell", { name: HUGE }).waitFor();
  await see("Complete", card("Answer"));
  assert.deepEqual(await exported("Export CSV"), ["answer.csv", `huge,said,n\n${HUGE},"a,""b""",${ROWS}\n`]);
  assert.equal((await exported("Export NDJSON"))[1], `{"huge":${HUGE},"said":"a,\\"b\\"","n":${ROWS}}\n`);

  await run("SELECT FLOOR(__time TO MINUTE), colour, COUNT(*) FROM t GROUP BY 1, 2");
  await see("1–100 of 150");
  await button("Chart").click();
  await see("red", page.locator(".u-legend"));
  await button("Plan").click();
  await see("Scan: t");
});

const total = (text, within = page) => within.locator(".total", { hasText: new RegExp(`^${text}$`) }).waitFor();
/** A value's row in one of Explore's lists. */
const listed = (column, text) => card(column).locator(".row", { hasText: text });

test("Explore opens on old rows, and picks, excludes and searches for values", async () => {
  await open("explore?table=t");
  await total("3,000");
  await listed("colour", "it's").click();
  await total("1,000");
  await listed("colour", "null").click();
  await total("2,000");
  await button("colour: it's, null").click();
  await total("3,000");

  // Excluding a value keeps the rows that have none.
  await button("Exclude red").click();
  await total("2,000");
  await button("Exclude null").click();
  await total("1,000");
  await page.getByLabel("Search shape").fill("IMG");
  await listed("shape", "box").waitFor({ state: "detached" });
  await button("Keep", card("shape")).click();
  await total("500");
  await button("Remove all").click();
  await total("3,000");
  await page.getByLabel("Search colour").fill("'");
  await card("colour").locator("footer").getByText("Exclude").click();
  await total("2,000");
  await page.goBack();
  await total("3,000");
});

test("Explore splits several measures, compares them with the period before, and shares all that", async () => {
  await button("Dates").click();
  await page.getByLabel("From (UTC)").fill("2020-01-01T00:20:07");
  await page.getByLabel("Until (UTC)").fill("2020-01-01T00:30:07");
  await page.keyboard.press("Enter");
  await total("600");
  await button("Measures").click();
  await button("Maximum n").click();
  await page.keyboard.press("Escape");
  await page.getByLabel("Compare with").selectOption("period");
  await see("+50% against 1,206", card("Maximum n"));
  // The windows are no multiple of a bucket apart, and yet each earlier bucket lies beside its own.
  await card("Events").locator(".u-over").hover();
  await see(/Events\s*5\s*Before\s*5$/, card("Events"));

  await page.getByLabel("Split by").selectOption("colour");
  await button("Hide shape").click();
  await button("Share").click();
  const address = await page.getByLabel("This view").inputValue();
  await open("cluster");
  await page.goto(address);
  await card("By colour").getByRole("row", { name: "red 200 0% 1,806 +50%" }).waitFor();
  await see("it's", card("Maximum n").locator(".u-legend"));
  assert.equal(await card("shape").count(), 0);
  await page.getByLabel("Split by").selectOption("n");
  await button("Pick", card("By n")).first().click();
  await total("1", card("Events"));
  await button("Earlier").click();
  await total("0", card("Events"));
});

test("Explore follows the stream", async () => {
  await open("explore?table=t&range=All&is.colour=null");
  await listed("shape", MARKUP).press("Enter");
  await total("500");
  cluster.run(
    ["produce", "t"],
    lines(7, () => ({ __time: DAY_ONE, shape: MARKUP })),
  );
  await total("507");
});

/** Gives the console's queries so small a budget that the table is too large for them. */
async function withEstimates(work) {
  await page.route("**/v1/sql", (route) => {
    const body = route.request().postDataJSON();
    return route.continue({ postData: body.estimate ? { ...body, estimate_rows: ESTIMATE_ROWS } : body });
  });
  await work().finally(() => page.unroute("**/v1/sql"));
}

/** Holds asynchronous queries at a progress of 0.5 while `work` runs. */
async function whileHalfDone(work) {
  await page.route("**/v1/queries/*", (route) =>
    route.request().method() === "GET"
      ? route.fulfill({ json: { state: "running", progress: 0.5 } })
      : route.continue(),
  );
  await work().finally(() => page.unroute("**/v1/queries/*"));
}

test("Query shows an estimate with its margins, and then the exact answer with its progress", () =>
  withEstimates(async () => {
    await open("query");
    await run("SELECT FLOOR(__time TO HOUR), COUNT(*) AS n FROM large GROUP BY 1");
    await page
      .getByRole("cell", { name: /^\d+ ±\d+%$/ })
      .first()
      .waitFor();
    await see("95% confidence", card("Answer"));
    assert.equal((await exported("Export CSV"))[0], "estimate.csv");
    await button("Chart").click();
    await page.getByRole("img", { name: "n over time, estimated, with bounds" }).waitFor();
    await button("Table").click();

    await whileHalfDone(async () => {
      await button("Get the exact answer").click();
      await page.locator("progress[value='0.5']").waitFor();
      await button("Keep the estimate").click();
    });
    await button("Get the exact answer").click();
    await page.getByRole("cell", { name: "3600", exact: true }).first().waitFor();
    await page.getByRole("group", { name: "Estimate" }).waitFor({ state: "detached" });
    assert.equal((await exported("Export CSV"))[0], "answer.csv");

    await page.getByLabel("Allow an estimate").uncheck();
    await run("SELECT COUNT(*) FROM large");
    await page.getByRole("cell", { name: String(LARGE_ROWS), exact: true }).waitFor();
  }));

test("Explore draws an estimate with its band, and stops for the exact answer", () =>
  withEstimates(async () => {
    await open("explore?table=large&range=All");
    await page.locator(".total", { hasText: /^[\d,]+ ±\d+%$/ }).waitFor();
    await page.getByRole("img", { name: "Events over time, estimated, with bounds" }).waitFor();
    await button(/red [\d,]+ ±\d+%/, card("colour")).waitFor();
    await button("Get the exact answer").click();
    await page.locator(".total", { hasText: /^36,000$/ }).waitFor();
    await button("red 12,000", card("colour")).waitFor();
    assert.equal(await page.getByLabel("Live").isChecked(), false);
    await page.getByLabel("Live").check();
    await button("Get the exact answer").waitFor();
  }));

test("Timeline shows files, versions and offsets", async () => {
  const fixed = cluster.file(
    "fixed.ndjson",
    lines(1, () => ({ __time: DAY_ONE + 2_400_000 })),
  );
  cluster.run(["load", "t", fixed, "--replace", "2020-01-01T00:40/2020-01-01T00:50"]);
  await open("timeline?table=t");
  await card("Partitions").getByRole("cell", { name: "7", exact: true }).first().waitFor();
  await see("server-0", card("Segments"));
  await button("Check availability").click();
  await see("2,408 rows could be read");
  await button(/Rows replaced in version/).click();
  await see("2020-01-01 00:40:00 – 00:50:00", card("Files over time"));
  await button("Check availability").click();
  await see("1 row could be read");
});

test("Cluster shows nodes and rejected events, and cancels a query", async () => {
  await open("cluster");
  await see("ingester-1", card("Nodes"));
  cluster.run(["produce", "t"], '{"__time": 0, "n": "seven"}');
  await see("n: expected a whole number", card("Rejected events"));
  await see("rejecting", card("Tables"));
  await open("explore?table=t");
  await see(/The table t is rejecting events.*1 so far.*n: expected a whole number/, page.getByRole("alert"));
  await open("cluster");
  const query = "SELECT COUNT(*) FROM t a, t b, t c, t d WHERE a.n + b.n + c.n + d.n < 0";
  const endless = cluster.call("sql", { query, timeout_ms: PATIENCE });
  await button("Cancel", card("Running queries").getByRole("row", { name: "t a, t b" })).click();
  assert.equal((await endless).code, "cancelled");
});

test("Table changes a table, unless somebody else has, asks before it expires rows, and drops it", async () => {
  const columns = [{ name: "__time", type: "timestamp" }];
  await cluster.call("tables", { name: "edited", columns });
  const rows = lines(3, () => ({ __time: DAY_ONE }));
  cluster.run(["load", "edited", cluster.file("edited.ndjson", rows)]);
  await open("table?table=edited");
  await page.getByLabel("Name of a new column").fill("city");
  await page.keyboard.press("Enter");
  await page.getByLabel("Index city").check();
  await button("Save").click();
  await see("Saved.");
  const saved = await cluster.call("tables/edited");
  assert.deepEqual([saved.columns[1], saved.indexes], [{ name: "city", type: "string" }, ["city"]]);

  await page.getByLabel("Keep rows for").fill("soon");
  await button("Save").click();
  await see("is not a duration", page.getByRole("alert"));
  await page.getByLabel("Keep rows for").fill("30d");
  await button("Save").click();
  await see("This expires 3 rows");
  cluster.run(["table", "update", cluster.file("edited.json", JSON.stringify({ ...saved, replicas: 1 }))]);
  await button("Save all the same").click();
  await page.locator(".notice.bad").waitFor();
  assert.equal((await cluster.call("tables/edited")).retention, undefined);
  await button("Discard changes").click();
  await until("the other's change", async () => (await page.getByLabel("Copies").inputValue()) === "1");

  await button("Drop edited").click();
  assert.ok(await button("Drop for good").isDisabled());
  await page.getByLabel("This drops edited and its 3 rows").fill("edited");
  await button("Drop for good").click();
  await card("Nodes").waitFor();
  assert.equal((await cluster.call("tables/edited")).code, "not_found");
});

test("Table confirms only the draft that it has counted", async () => {
  const columns = [
    { name: "__time", type: "timestamp" },
    { name: "cost", type: "long" },
  ];
  await cluster.call("tables", { name: "raced", columns });
  await open("table?table=raced");
  await page.getByLabel("Keep rows for").fill("30d");
  const held = new Promise((hold) => page.route("**/v1/tables/raced?dry_run=true", hold, { times: 1 }));
  await button("Save").click();
  const dryRun = await held;
  await button("Drop cost").click();
  await dryRun.continue();
  await see("You edited the table meanwhile");
  await button("Save").click();
  await see("This drops cost for good");
  assert.equal((await cluster.call("tables/raced")).retention, undefined);
  cluster.run(["table", "drop", "raced", "--yes"]);
});

test("Table asks before it expires rows that cannot be counted", async () => {
  await cluster.call("tables", { name: "holed", columns: [{ name: "__time", type: "timestamp" }] });
  await open("table?table=holed");
  await page.getByLabel("Keep rows for").fill("30d");
  await page.route("**/v1/tables/holed?dry_run=true", (route) => route.fulfill({ json: { rows: null } }), { times: 1 });
  await button("Save").click();
  await see("This expires all older rows, which cannot be counted since some are missing or already hidden.");
  await button("Save all the same").click();
  await see("Saved.");
  assert.equal((await cluster.call("tables/holed")).retention, "30d");
  cluster.run(["table", "drop", "holed", "--yes"]);
});

test("Table renames, widens and drops columns, and replays the events that were rejected", async () => {
  const columns = Object.entries({ __time: "timestamp", town: "string", price: "long", junk: "string" });
  await cluster.call("tables", {
    name: "mended",
    columns: columns.map(([name, type]) => ({ name, type })),
    indexes: ["town"],
  });
  const prices = [1, 2.5, "free"];
  cluster.run(
    ["produce", "mended", "--partition", "0"],
    lines(3, (n) => ({ __time: DAY_ONE, town: "Ulm", price: prices[n] })),
  );
  await open("table?table=mended");
  const rejected = card("Rejected events");
  await see("2 events can be replayed", rejected);
  await see("price: expected a whole number", rejected);

  await page.getByLabel("Name of town").fill("city");
  await page.getByLabel("Type of price").selectOption("double");
  for (const name of ["Drop junk", "Keep junk", "Drop junk", "Save"]) await button(name).click();
  await see("This drops junk for good. This widens price");
  await button("Save all the same").click();
  await see("Saved.");
  assert.deepEqual((await cluster.call("tables/mended")).indexes, ["city"]);

  await button("Replay").click();
  await see(/Replayed 1 event, which gave 1 row.*Rejected again, and kept: 1 event/, rejected);
  const { rows } = await cluster.call("sql", { query: "SELECT * FROM mended ORDER BY price" });
  assert.deepEqual(
    rows.map((row) => row.slice(1)),
    [
      ["Ulm", 1],
      ["Ulm", 2.5],
    ],
  );
  await button("Discard them").dblclick({ delay: 100, position: { x: 5, y: 5 } });
  await button("Keep them").waitFor();
  assert.equal((await cluster.call("status")).tables.find((it) => it.name === "mended").replayable, 1);
  await button("Discard 1 event for good").click();
  await rejected.waitFor({ state: "detached" });
});

test("Tuning shows what a table has and why, and what is asked of it", async () => {
  const summaries = [{ by: ["shape"], aggregates: ["MIN(n)"] }];
  await open("table?table=large");
  await page.getByText("The table file").click();
  await page.getByLabel("The table file").fill(JSON.stringify({ ...(await cluster.call("tables/large")), summaries }));
  await button("Save").click();
  await see("Saved.");
  await page.getByRole("navigation").getByText("Tuning").click();
  await see(/summary declared.*shape.*MIN\(n\).*The table file asks for it/, card("Choices"));
  await see("colour", card("What is asked"));
});

test("New table infers a file's columns, and previews the rows as they would be stored", async () => {
  const json = `{"at":"2020-01-01 10:00","user":{"id":${HUGE}},"price":1,"tags":["a"],"ext":[{"n":${HUGE}}]}\n`;
  await open("new-table");
  await button("File").click();
  const choose = (name, bytes) => page.getByLabel("Parquet, JSON or CSV").setInputFiles(cluster.file(name, bytes));
  const preview = card("3. The rows, as they would be stored");
  await choose("a.ndjson.gz", gzipSync(json + '{"at":"2020-01-01 11:00","price":2.5}'));
  await preview.getByRole("row", { name: `2020-01-01T10:00:00.000Z ${HUGE} 1 ["a"] [{"n":${HUGE}}]` }).waitFor();
  await page.getByLabel("Type of price").selectOption("long");
  await see("1 record would be rejected: price: expected a whole number", preview);
  await button("Remove price").click();
  await see("None rejected", preview);
  await button("Create table").click();
  await see("The table a exists");
  const types = (await cluster.call("tables/a")).columns.map((it) => `${it.name} ${it.type}`);
  assert.equal(types.join(), "__time timestamp,user_id long,tags string[],ext json");
  cluster.run(["load", "a", cluster.file("a.ndjson", json)]);

  await choose("b.csv", "day,n\n1/2/2020,NA\n1/3/2020,4\n");
  await see("could be M/d/yyyy or d/M/yyyy", page.getByRole("alert"));
  await page.getByLabel("Time format").fill("d/M/yyyy");
  await page.keyboard.press("Enter");
  await preview.getByRole("row", { name: "2020-02-01T00:00:00.000Z null" }).waitFor();

  await open("query");
  await run("SELECT tags, user_id, ext FROM a");
  await page.getByRole("cell", { name: `[{"n":${HUGE}}]` }).waitFor();
  assert.equal((await exported("Export NDJSON"))[1], `{"tags":["a"],"user_id":${HUGE},"ext":[{"n":${HUGE}}]}\n`);
});

const example = (path) => fileURLToPath(new URL(`../../examples/${path}`, import.meta.url));

/** Sends an example's events to Kafka, and gives the total that each line of its chart should have. */
function produce(name) {
  const python = installPython(example("requirements.txt"));
  return JSON.parse(execFileSync(python, [example(`${name}/produce.py`), kafka.address, "300"]));
}

for (const [name, table, split, measure] of [
  ["openrtb", "impressions", "media", "Events"],
  ["opentelemetry", "spans", "service", "Sum of duration_ms"],
]) {
  test(`Explore charts the ${name} example, from Kafka`, async () => {
    const { source, ...spec } = JSON.parse(readFileSync(example(`${name}/table.json`)));
    const schema_file = source.schema_file && example(`${name}/${source.schema_file}`);
    const file = JSON.stringify({ ...spec, source: { ...source, kafka: kafka.address, schema_file } });
    const totals = produce(name);
    cluster.run(["table", "create", "-"], file);
    await open(`explore?${new URLSearchParams({ table, split, measure, range: "1h" })}`);
    for (const [line, sum] of Object.entries(totals)) {
      await card(`By ${split}`)
        .getByRole("row", { name: `${line} ${sum.toLocaleString("en")}` })
        .waitFor();
      await see(line, card(measure).locator(".u-legend"));
    }
    assert.equal(await page.getByRole("alert").count(), 0);
  });
}

test("New table infers a table from a topic, or says why it cannot read it", async () => {
  await open("new-table");
  await page.getByLabel("Kafka brokers").fill(kafka.address);
  await page.getByLabel("Topic").fill("absent");
  await page.keyboard.press("Enter");
  await see("cannot read the topic absent", page.getByRole("alert"));
  await page.getByLabel("Topic").fill("bid-requests");
  await page.getByLabel("A row for each element of").fill("imp");
  await page.keyboard.press("Enter");
  await see("None rejected");
  await button("Create table").click();
  await page.getByRole("link", { name: "Explore it" }).click();
  await listed("site_domain", "recipes.example").waitFor();
});

const [HOUR, DAY] = [3_600_000, 86_400_000];
const PAYMENTS = { __time: "timestamp", city: "string", amount: "long", paid: "long" };

/** Runs `work` on a new table of payments, one for each hour of the last 30 days. It gets a way to change the table's file. */
async function withPayments(name, work) {
  await cluster.call("tables", { name, columns: Object.entries(PAYMENTS).map(([name, type]) => ({ name, type })) });
  const rows = lines(720, (n) => ({ __time: Date.now() - n * HOUR, city: "Ulm", amount: 2, paid: 1 }));
  cluster.run(["load", name, cluster.file("payments.ndjson", rows)]);
  const update = async (changes) => {
    const table = await cluster.call(`tables/${name}`);
    cluster.run([
      "table",
      "update",
      "--yes",
      cluster.file("payments.json", JSON.stringify({ ...table, ...changes(table) })),
    ]);
  };
  await open("cluster");
  await page.reload();
  await work(update).finally(() => cluster.run(["table", "drop", name, "--yes"]));
}

const renaming = (was, name) => (table) => ({
  columns: table.columns.map((it) => (it.name === was ? { ...it, name, was } : it)),
});
const columnsOf = async (name) => (await cluster.call(`tables/${name}`)).columns.map((it) => it.name).join();
const saveButton = () => page.getByRole("button", { name: "Save", exact: true });

async function expire(name, update) {
  await update(() => ({ retention: "20d" }));
  await until(
    "the expiry",
    async () => (await cluster.call("sql", { query: `SELECT COUNT(*) FROM ${name}` })).rows[0][0] < 720,
  );
}

test("Explore does not take expired time for time without events", () =>
  withPayments("aged", async (update) => {
    await expire("aged", update);
    const week = [15, 8].map((days) => new Date(Date.now() - days * DAY).toISOString()).join("/");
    await open(`explore?table=aged&range=${week}&compare=period`);
    await see("168", card("Events").locator(".total"));
    assert.equal(await page.locator(".change").count(), 0);
    await see("have expired, so there is no whole period to compare with");
    await open("explore?table=aged&range=30d");
    await see("Expired rows left out", card("Events"));
    await open("explore?table=aged&range=7d&compare=period");
    await see("0%", card("Events"));
    await see("Complete", card("Events"));
  }));

test("Timeline marks expired rows, and does not add up the rows that summaries stand for", () =>
  withPayments("marked", async (update) => {
    await expire("marked", update);
    const withSummaries = async (route) => {
      const json = await (await route.fetch()).json();
      json.bars.push({ origin: "summary", interval: json.filled, files: 3, rows: 2_160, bytes: 1_024 });
      await route.fulfill({ json });
    };
    await page.route("**/v1/tables/marked/timeline*", withSummaries);
    await open("timeline?table=marked");
    const lane = (name) => page.getByRole("group", { name });
    const summaries = await button(/^3 files/, lane("Summaries"))
      .first()
      .getAttribute("title");
    await page.unrouteAll({ behavior: "ignoreErrors" });
    assert.doesNotMatch(summaries, /rows/);
    await button(/^Rows before .* have expired/, lane("Expired")).waitFor();
    await button(/ rows?, .*expired/)
      .first()
      .waitFor();
  }));

test("Tuning counts no use of a sort key that no file has", () =>
  withPayments("unsorted", async (update) => {
    const ask = async (query) => (await cluster.call("sql", { query, cache: false })).rows;
    await ask("SELECT SUM(amount) FROM unsorted WHERE city = 'Ulm'");
    await until(
      "the query log",
      async () => (await ask("SELECT 1 FROM sys.query_log WHERE table_name = 'unsorted'")).length,
    );
    // Only servers can write files in the new order.
    await whilePaused(["server-0", "server-1"], async () => {
      await update(() => ({ sort_by: ["city"] }));
      await open("tuning?table=unsorted");
      const row = card("Choices").getByRole("row", { name: "sort key" });
      assert.match(await row.innerText(), /\s0%\s+0\s*$/);
    });
  }));

async function whilePaused(nodes, work) {
  nodes.forEach((name) => cluster.signal(name, "SIGSTOP"));
  await work().finally(() => nodes.forEach((name) => cluster.signal(name, "SIGCONT")));
  await until("the nodes", async () => (await cluster.call("status")).nodes.every((it) => it.state === "up"));
}

test("Table saves no name but the one that is shown", () =>
  withPayments("named", async () => {
    await open("table?table=named");
    const name = page.getByLabel("Name of paid");
    await name.press("End");
    for (const _ of "paid") await name.press("Backspace");
    await name.blur();
    assert.ok(await saveButton().isDisabled());
    await see("A column needs a name");
    await name.pressSequentially("amount");
    await name.blur();
    await see("There is a column amount already");
    assert.ok(await saveButton().isDisabled());
    await name.fill("amount_paid");
    await saveButton().click();
    await see("Saved.");
    assert.equal(await columnsOf("named"), "__time,city,amount,amount_paid");
  }));

test("Table says that it has saved only if it has saved all that it shows, and keeps edits across pages", () =>
  withPayments("kept", async () => {
    await open("table?table=kept");
    await button("Drop city").click();
    const added = page.getByLabel("Name of a new column");
    await added.fill("city");
    await added.press("Enter");
    assert.ok(await saveButton().isDisabled());
    await see("Save the dropping of city before");
    await added.fill("town");
    await see("Add the column town");
    assert.ok(await saveButton().isDisabled());

    await open("cluster");
    await card("Nodes").waitFor();
    const wouldAsk = () => page.evaluate(() => !dispatchEvent(new Event("beforeunload", { cancelable: true })));
    assert.ok(await wouldAsk());
    await open("table?table=kept");
    for (const name of ["Add", "Save", "Save all the same"]) await button(name).click();
    await see("Saved.");
    assert.deepEqual([await columnsOf("kept"), await wouldAsk()], ["__time,amount,paid,town", false]);
  }));

test("Table reports another's renaming as a conflict, and not as a dropped column", () =>
  withPayments("shared", async (update) => {
    await open("table?table=shared");
    await page.getByLabel("Index city").check();
    await update(renaming("amount", "price"));
    await saveButton().click();
    assert.doesNotMatch(await page.getByRole("alert").innerText(), /drops/);
    await see("changed", page.locator(".notice.bad"));
    await button("Discard changes").click();
    await page.getByLabel("Name of price").waitFor();
  }));

test("Explore says what of an address a renaming has taken away", () =>
  withPayments("linked", async (update) => {
    await update(renaming("amount", "price"));
    await open("explore?table=linked&measure=Sum+of+amount&measure=Sum+of+paid&split=amount");
    await page.reload();
    await page.getByRole("alert").or(card("Sum of paid")).waitFor();
    assert.equal(await card("Sum of paid").count(), 0);
    await see("This address shows Sum of amount and splits by amount, but");
    await button("Go on without it").click();
    await card("Sum of paid").waitFor();
  }));

test("New table's preview heeds the retention, and says that it has tried only the first records", async () => {
  await open("new-table");
  await button("File").click();
  const file = cluster.file(
    "old.ndjson",
    lines(1_500, (n) => ({ at: "2020-01-01 10:00", n })),
  );
  await page.getByLabel("Parquet, JSON or CSV").setInputFiles(file);
  const preview = card("3. The rows, as they would be stored");
  await see("None rejected", preview);
  assert.match(await preview.innerText(), /The first 1,000 records gave 1,000 rows/);
  await page.getByLabel("Keep rows for").fill("30d");
  await see("would not keep 1,000 rows of these, so loading the file would fail", preview);
  assert.doesNotMatch(await preview.innerText(), /None rejected/);
});

test("in Query, Enter starts a line, and Tab after FROM completes a table", () =>
  withPayments("cities", async () => {
    await open("query");
    await see("cities", page.getByRole("complementary"));
    await type("SELECT city, COUNT(*) AS ");
    for (const [word, key] of [
      ["cnt", "Enter"],
      ["FROM cit", "Tab"],
    ]) {
      await page.keyboard.insertText(word);
      await page.getByRole("listbox").waitFor();
      await page.keyboard.press(key);
    }
    assert.deepEqual(await page.locator(".cm-line").allTextContents(), ["SELECT city, COUNT(*) AS cnt", "FROM cities"]);
  }));

test("Query's chart takes numbers that are grouped by for keys, and a misspelt keyword is marked", async () => {
  const chart = async (sql, firstColumn) => {
    await run(sql);
    await button("Table", card("Answer")).click();
    await page.locator("th", { hasText: firstColumn }).waitFor();
    await button("Chart").click();
  };
  await open("query");
  await chart("SELECT shape, n % 4 AS rest, COUNT(*) AS events FROM t GROUP BY ALL", "shape");
  await see("box · 3", page.locator(".ranking"));
  // Earlier tests have added rows without `n`.
  const halves = "n / 1500 AS half, COUNT(*) FROM t WHERE n IS NOT NULL GROUP BY 1, 2";
  // The two lines are of equal size, and their rows come in the opposite order of their names.
  await chart(`SELECT FLOOR(__time TO MINUTE) AS began, ${halves} ORDER BY 2 DESC`, "began");
  const lines = () => page.locator(".u-legend .u-label").allTextContents();
  await until("a line for each key", async () => (await lines()).join() === "Time,0,1");
  await page.getByRole("checkbox", { name: "half" }).check();
  await see("half", page.locator(".u-legend"));

  await run("SELECT colour FORM t");
  await page.locator(".cm-lintRange-error", { hasText: /^FORM$/ }).waitFor();
});

test("Explore drags over whole buckets, fits a phone, and leads on from a table that has gone", () =>
  withPayments("steady", async () => {
    await open("explore?table=gone");
    await page.getByRole("link", { name: "choose another" }).click();
    await page.getByLabel("Table", { exact: true }).waitFor();

    await open("explore?table=steady&range=All");
    await total("720");
    const plot = card("Events").locator(".u-over");
    const { width } = await plot.boundingBox();
    await plot.dragTo(plot, { sourcePosition: { x: 0.11 * width, y: 20 }, targetPosition: { x: 0.63 * width, y: 20 } });
    const range = () => new URLSearchParams(page.url().split("?")[1]).get("range");
    await until("the dragged range", () => range() !== "All");
    assert.deepEqual(
      range()
        .split("/")
        .map((end) => Date.parse(end) % (3 * HOUR)),
      [0, 0],
    );

    const usual = page.viewportSize();
    await page.setViewportSize({ width: 375, height: 700 });
    await button("Measures").click();
    const menu = await page.getByRole("dialog").boundingBox();
    await page.setViewportSize(usual);
    assert.ok(menu.x >= 0 && menu.x + menu.width <= 375, JSON.stringify(menu));
  }));

test("Explore shows the old rows that come into a table which it opened empty", async () => {
  await cluster.call("tables", { name: "unloaded", columns: [{ name: "__time", type: "timestamp" }] });
  await open("explore?table=unloaded");
  await page.reload();
  await total("0");
  cluster.run([
    "load",
    "unloaded",
    cluster.file(
      "old.ndjson",
      lines(7, () => ({ __time: DAY_ONE })),
    ),
  ]);
  await total("7");
  await open("cluster");
  cluster.run(["table", "drop", "unloaded", "--yes"]);
});

test("Query and Table show views, keys, tenants and duplicates", async () => {
  const columns = ["id", "shop", "revision"].map((name) => ({ name, type: "long" }));
  const timed = [{ name: "__time", type: "timestamp" }, ...columns];
  await cluster.call("tables", { name: "wares", columns, key: ["id"], version: "revision" });
  await cluster.call("tables", {
    name: "visits",
    columns: timed,
    tenant: "shop",
    dedupe: { by: ["id"], within: "1h" },
  });
  cluster.run(
    ["produce", "visits"],
    lines(3, () => ({ __time: Date.now(), id: 1, shop: 1 })),
  );
  await open("query");
  await page.reload();
  await run("CREATE VIEW reds AS SELECT n FROM t WHERE colour = 'red'");
  const schema = page.getByRole("complementary");
  await schema.locator("h2:text('Views') + details summary", { hasText: "reds" }).click();
  await see("colour = 'red'", schema);
  await schema.getByText("wares").click();
  await see("key · long", schema);

  await open("table?table=visits");
  await see("Each value of shop is a tenant", card("Rows"));
  await see("dropped 2 duplicates", card("Rows"));
  await open("table?table=wares");
  await page.getByLabel("Name of id").fill("ware");
  await saveButton().click();
  await see("one row for each ware: that with the highest revision", card("Rows"));
  await open("explore?table=wares");
  await see("have no time to chart them by");
  await open("cluster");
  cluster.run(["sql", "DROP VIEW reds"]);
  for (const name of ["wares", "visits"]) cluster.run(["table", "drop", name, "--yes"]);
});

/** Runs `work` on the Query page with a new table, and gives it the count of that table's rows. */
async function withNotes(work) {
  cluster.run(["sql", "CREATE TABLE notes AS SELECT NOW() AS __time, 'x' AS note WHERE FALSE"]);
  await open("query");
  await page.reload();
  await work(async () => (await cluster.call("sql", { query: "SELECT COUNT(*) FROM notes" })).rows[0][0]);
  await page.unrouteAll();
  cluster.run(["sql", "DROP TABLE notes"]);
}
const INSERT = "/* a */ -- b\nINSERT INTO notes SELECT NOW(), 'x'";
const inserted = () => see("INSERT", card("Answer"));
const onInsert = (handle) =>
  page.route("**/v1/sql", (route) =>
    route.request().postData().includes("INSERT") ? handle(route) : route.continue(),
  );

test("a statement takes effect once after a double click, and after a lost reply", () =>
  withNotes(async (count) => {
    await page.getByLabel("Let it take hours").check();
    await type(INSERT);
    await button("Run").dblclick({ delay: 100 });
    await inserted();
    assert.equal(await count(), 1);
    assert.equal(await button("Plan").count(), 0);

    await page.reload();
    let copies = 0;
    await onInsert(async (route) => (copies++ ? route.continue() : (await route.fetch(), route.abort())));
    await run(INSERT);
    await inserted();
    assert.deepEqual([copies, await count()], [2, 2]);
  }));

test("Cancel says that it has stopped a statement only if it has", () =>
  withNotes(async (count) => {
    await whilePaused(["server-0", "server-1"], async () => {
      await run(INSERT);
      await button("Cancel").click();
      await see("cancelled", page.getByRole("alert"));
    });
    assert.equal(await count(), 0);

    await page.reload();
    await onInsert(async (route) => {
      const response = await route.fetch();
      await button("Cancel").click();
      await route.fulfill({ response });
    });
    await run(INSERT);
    await inserted();
    assert.equal(await count(), 1);
  }));

test("a statement goes on behind another page, and after a reload it is in doubt until it is run again", () =>
  withNotes(async (count) => {
    await whilePaused(["server-0", "server-1"], async () => {
      await run(INSERT);
      await page.getByRole("link", { name: "New table" }).click();
      await page.getByRole("main", { name: "New table" }).waitFor();
    });
    await page.getByRole("link", { name: "Query" }).click();
    await inserted();

    await page.reload();
    await onInsert((route) => route.fetch().catch(() => {}));
    await run(INSERT);
    await until("the row", async () => (await count()) === 2);
    page.once("dialog", (dialog) => dialog.accept());
    await page.reload();
    await page.unrouteAll({ behavior: "ignoreErrors" });
    await see("may or may not have taken effect");
    await button("Run").click();
    await inserted();
    assert.equal(await count(), 2);
  }));

test("a statement whose reply comes while the browser asks about a reload is in doubt after it", () =>
  withNotes(async (count) => {
    let answer;
    await onInsert(async (route) => {
      const response = await route.fetch();
      answer = () => route.fulfill({ response });
    });
    await run(INSERT);
    await until("the commit", () => answer);
    // The old page lives on until the new one has come, and handles the reply meanwhile.
    await page.route(`${cluster.url}/`, async (route) => (await answer(), await sleep(1_000), route.continue()));
    page.once("dialog", (dialog) => dialog.accept());
    await page.reload();
    await page.unrouteAll({ behavior: "ignoreErrors" });
    await see("may or may not have taken effect");
    await run(`${INSERT}\n`);
    await inserted();
    assert.equal(await count(), 1);
  }));

test("no other statement runs while one is in doubt, and a held key runs one once", () =>
  withNotes(async (count) => {
    await onInsert((route) => route.fetch().catch(() => {}));
    await run(INSERT);
    await until("the row", async () => (await count()) === 1);
    page.once("dialog", (dialog) => dialog.accept());
    await page.reload();
    await page.unrouteAll({ behavior: "ignoreErrors" });
    await run("SELECT 1 AS meanwhile");
    await see("meanwhile", card("Answer"));
    await run(`${INSERT} -- edited`);
    await see("The new statement was not run");
    await button("Send it again").click();
    await inserted();
    assert.equal(await count(), 1);

    await type(`${INSERT} -- held`);
    await page.keyboard.down("ControlOrMeta");
    await page.keyboard.down("Enter");
    await until("the row", async () => (await count()) === 2);
    for (let repeats = 0; repeats < 20; repeats++) await page.keyboard.down("Enter").then(() => sleep(100));
    for (const key of ["Enter", "ControlOrMeta"]) await page.keyboard.up(key);
    await inserted();
    assert.equal(await count(), 2);
  }));

test("a double click on Cancel stops only one query", async () => {
  await open("cluster");
  const query = (n) => `SELECT COUNT(*) FROM t a, t b, t c, t d WHERE a.n + b.n + c.n + d.n < -${n}`;
  const endless = [1, 2].map((n) => cluster.call("sql", { query: query(n), timeout_ms: PATIENCE }));
  const cancels = button("Cancel", card("Running queries").getByRole("row", { name: "t a, t b" }));
  await until("both queries", async () => (await cancels.count()) === 2);
  await cancels.first().hover();
  await page.mouse.down();
  await page.mouse.up();
  await until("one query", async () => (await cancels.count()) === 1);
  let sent = 0;
  const note = (request) => (sent += request.method() === "DELETE");
  page.on("request", note);
  await cancels.hover();
  await page.mouse.down({ clickCount: 2 });
  await page.mouse.up({ clickCount: 2 });
  await cancels.click();
  for (const reply of await Promise.all(endless)) assert.equal(reply.code, "cancelled");
  page.off("request", note);
  assert.equal(sent, 1);
});

test("a query goes on behind another page, and one that may take hours comes back after a reload", async () => {
  await open("query");
  await whilePaused(["server-0", "server-1"], async () => {
    await run("SELECT SUM(n + 41) AS behind FROM t");
    await page.getByRole("link", { name: "New table" }).click();
    await page.getByRole("main", { name: "New table" }).waitFor();
  });
  await page.getByRole("link", { name: "Query" }).click();
  await see("behind", card("Answer"));

  await run("SELECT nothing FROM t");
  await page.getByRole("alert").waitFor();
  await page.getByLabel("Let it take hours").check();
  await whileHalfDone(async () => {
    await run("SELECT SUM(n) AS resumed FROM t");
    await page.locator("progress[value='0.5']").waitFor();
    assert.equal(await page.getByRole("alert").count(), 0);
    await page.reload();
    await page.locator("progress[value='0.5']").waitFor();
  });
  await see("resumed", card("Answer"));
});

test("a new answer opens on its first page, and its chart has every amount, with dates in order", async () => {
  await run("SELECT n FROM t ORDER BY n LIMIT 900");
  await button("Next", card("Answer")).click();
  await see("101–200 of 900");
  await run("SELECT n FROM t ORDER BY n LIMIT 500");
  await see("1–100 of 500");
  await run("SELECT shape, COUNT(*) AS events, SUM(n) AS total FROM t GROUP BY 1");
  await see("total", card("Answer"));
  await button("Chart").click();
  await until("two charts", async () => (await page.locator(".ranking").count()) === 2);
  await run("SELECT CAST(__time + n * INTERVAL '1' MINUTE AS DATE), COUNT(*) AS daily FROM t GROUP BY 1");
  await page.getByRole("img", { name: "daily over time" }).waitFor();
  await button("Table").click();
});

test("Tuning lists first the scans that could not be measured, and does not call them free", async () => {
  await whilePaused(["server-0", "server-1"], async () => {
    const query = "SELECT shape, MAX(n * 7) FROM large GROUP BY 1";
    assert.equal((await cluster.call("sql", { query, timeout_ms: 100 })).code, "deadline");
  });
  await open("tuning?table=large");
  const first = card("What is asked").getByRole("row").nth(1);
  await see("too large or too slow to be measured", first);
  await see(/7.*not measured/, card("What is asked"));
});

test("Usage lists the dearest tenants and shapes, and opens a slow query with its phases and its plan", async () => {
  const query = "SELECT colour, MIN(n * 11) AS slow_panel FROM large GROUP BY 1";
  let answer;
  await whilePaused(["server-0", "server-1"], async () => {
    answer = cluster.call("sql", { query });
    const waited = { query: "SELECT 1 FROM sys.queries WHERE query = ? AND duration_ms > 1000", parameters: [query] };
    await until("a slow query", async () => (await cluster.call("sql", waited)).rows.length);
  });
  assert.equal((await answer).rows.length, 3);
  const saved = "SELECT 1 FROM sys.usage_by_shape WHERE query LIKE '%MIN(n * ?)%' AND queries > 0";
  await until("its usage", async () => (await cluster.call("sql", { query: saved })).rows.length);
  await open("usage");
  await card("Tenants")
    .getByRole("row", { name: /^admin [\d,]+ \d+ [\d.]+ m?s/ })
    .waitFor();
  await card("Shapes").getByRole("link").first().click();
  await card("Queries of this shape").waitFor();
  await see("Show all shapes");
  await page.goBack();
  await card("Slow and failed queries").getByRole("link", { name: "slow_panel" }).click();
  await card("Phases")
    .getByRole("row", { name: /^scans [\d.]+ m?s/ })
    .waitFor();
  await see(/Scan: large\s+.*raw/s, card("What it read"));
  await see(/large/, card("Plan").locator("pre"));
});

test("Cluster names the fields that no column takes", async () => {
  cluster.run(["produce", "t"], '{"__time": 0, "n": 0, "weight": 2}');
  await open("cluster");
  await see("No column takes weight (1)", card("Tables"));
});

test("an export to NDJSON keeps two columns of one name apart", async () => {
  await open("query");
  await run("SELECT 1 AS twin, 2 AS twin, 3 AS twin_2");
  await see("twin_2", card("Answer"));
  assert.equal((await exported("Export NDJSON"))[1], '{"twin":1,"twin_3":2,"twin_2":3}\n');
});

test("Table confuses no columns, undoes edits whole, and names the views that a change breaks", async () => {
  const longs = (...names) => [{ name: "__time", type: "timestamp" }, ...names.map((name) => ({ name, type: "long" }))];
  const twice = { name: "twice", type: "long", as: "shop * 2" };
  const [sort_by, indexes] = [["shop", "till"], ["price"]];
  await cluster.call("tables", {
    name: "prices",
    columns: [...longs("shop", "till", "price"), twice],
    sort_by,
    indexes,
  });
  cluster.run(["sql", "CREATE VIEW dear AS SELECT price FROM prices"]);
  await open("table?table=prices");
  await page.reload();
  for (const step of ["Drop shop", "Drop till", "Drop price", "Keep till", "Keep price", "Keep shop"]) {
    await button(step, card("Columns")).click();
  }
  for (const type of ["double", "long"]) await page.getByLabel("Type of shop").selectOption(type);
  await until("an unchanged draft", () => button("Discard changes").isDisabled());

  await page.getByLabel("Name of shop").fill("store");
  await saveButton().click();
  await see("in the table file above");
  await button("Discard changes").click();

  await page.getByLabel("Name of price").fill("price_old");
  await saveButton().click();
  await see(/These views read the table.*: dear/);
  await button("Save all the same").click();
  await see("Saved.");
  await page.getByLabel("Name of a new column").fill("price");
  await button("Add").click();
  await saveButton().click();
  await page.getByRole("button", { name: "Drop price", exact: true }).waitFor();
  await button("Drop price_old").click();
  await page.getByLabel("Name of price", { exact: true }).fill("price_old");
  await see("Save the dropping or renaming of price_old");
  assert.ok(await saveButton().isDisabled());
  await button("Discard changes").click();

  await button("Drop prices…").click();
  await see("will fail without it: dear");
  await open("cluster");
  cluster.run(["sql", "DROP TABLE prices CASCADE"]);
});

const AVRO = JSON.stringify({ type: "record", name: "Visit", fields: [{ name: "city", type: "string" }] });
// Each record has the schema's id, and the city Ulm.
for (const [format, schema, record] of [
  ["avro", AVRO, "00 00000001 06 556c6d"],
  ["protobuf", 'syntax = "proto3"; message Visit { string city = 1; }', "00 00000001 00 0a03 556c6d"],
]) {
  test(`New table makes a table of a topic in ${format}`, async () => {
    const registry = await startRegistry(format.toUpperCase(), schema);
    produceRecord(kafka, format, record);
    await open("new-table");
    await page.reload();
    await page.getByLabel("Kafka brokers").fill(kafka.address);
    await page.getByLabel("Topic").fill(format);
    await page.locator("select", { hasText: "protobuf" }).selectOption(format);
    await page.getByLabel("Schema registry").fill(registry.url);
    await page.keyboard.press("Enter");
    await see("None rejected");
    await button("Create table").click();
    await page.getByRole("link", { name: "Explore it" }).click();
    await listed("city", "Ulm").waitFor();
    await open("cluster");
    cluster.run(["table", "drop", format, "--yes"]);
    registry.stop();
  });
}

test("a table with a key and no time is shown as it is", async () => {
  const columns = ["id", "shop"].map((name) => ({ name, type: "long" }));
  await cluster.call("tables", { name: "stock", columns, key: ["id"] });
  cluster.run(["sql"], "INSERT INTO stock VALUES (1, 1), (2, 1); INSERT INTO stock VALUES (1, 2)");
  await withPayments("indexed", async (update) => {
    await update(() => ({ indexes: ["city"] }));
    await update((table) => ({ ...renaming("city", "town")(table), indexes: ["town"] }));
    await open("tuning?table=indexed");
    await see("town", card("Choices"));
    assert.doesNotMatch(await card("Choices").innerText(), /city/);
  });
  await open("tuning?table=stock");
  await page.reload();
  assert.doesNotMatch(await card("Choices").innerText(), /__bucket|Estimates/);
  await open("timeline?table=stock");
  await see("counting the replaced and deleted versions");
  await button("Check availability").click();
  await see("2 rows could be read");
  assert.doesNotMatch(await card("Files over time").innerText(), /1970/);
  await open("explore?table=stock");
  await see("The 2 rows of stock");
  await open("cluster");
  cluster.run(["table", "drop", "stock", "--yes"]);
});

test("Share's addresses stay as they are while Explore refreshes", () =>
  withPayments("live", async () => {
    await open("explore?table=live&range=1h");
    const times = card("Events").locator(".aside");
    await times.waitFor();
    await button("Share").click();
    const held = page.getByLabel("This view, held");
    const [address, shown] = [await held.inputValue(), await times.innerText()];
    await until("a refresh", async () => (await times.innerText()) !== shown);
    assert.equal(await held.inputValue(), address);
  }));

test("Explore and Query say that a table has stalled, until it has caught up", () =>
  withPayments("stalled", async () => {
    await whilePaused(["ingester-0", "ingester-1"], async () => {
      cluster.run(
        ["produce", "stalled"],
        lines(1, () => ({ __time: Date.now() })),
      );
      await open("explore?table=stalled&range=1d&compare=period");
      await see(/stalled may lack events logged after .*: ingestion is behind/, page.getByRole("alert"));
      await see("Stale", card("Events"));
      assert.equal(await page.locator(".change").or(page.getByText("Complete")).count(), 0);
      await open("query");
      await run("SELECT COUNT(*) FROM stalled");
      await see("stalled may lack events", card("Answer"));
    });
    await open("explore?table=stalled&range=1d");
    await see("Complete", card("Events"));
  }));

test("without servers, every page says what is missing and why", async () => {
  ["server-0", "server-1"].forEach(cluster.kill);
  const query = "SELECT COUNT(*) FROM t";
  await until("missing data", async () => (await cluster.call("sql", { query, cache: false })).code === "missing_data");
  await open("query");
  await page.getByLabel("Use caches").uncheck();
  await page.getByLabel("Allow a partial answer").check();
  await run(query);
  await see("The rows of these intervals are left out", card("Answer"));
  assert.equal((await exported("Export CSV"))[0], "partial-answer.csv");

  await page.getByRole("alert").getByRole("link").first().click();
  await button("Check availability").click();
  await see("Rows are missing");
  await see(/server-0 is (away|lost)/);

  await open("explore?table=t&range=2020-01-01/2020-01-02&measure=Sum+of+n");
  await see("The rows of these intervals are left out");
  await open("cluster");
  await see("5 of 7");
  await see("The repair needs another server");
  cluster.restart("server-0");
  await see(/^\d{4}-\d\d-\d\d/, card("Nodes").getByRole("row", { name: "server-0" }));
});
