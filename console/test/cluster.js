// Real processes for the browser to talk to. They are found in target/release, or in $BATON_BIN.

import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

/** For anything at all, on a busy machine. Nothing waits this long unless it fails. */
export const PATIENCE = 180_000;

const target = process.env.CARGO_TARGET_DIR ?? fileURLToPath(new URL("../../target", import.meta.url));
const [baton, testkit] = ["baton", "baton-testkit"].map((it) =>
  resolve(process.env.BATON_BIN ?? join(target, "release"), it),
);

export async function until(what, look) {
  for (const started = Date.now(); Date.now() - started < PATIENCE; await sleep(100)) {
    if (await look()) return;
  }
  throw new Error(`gave up waiting for ${what}`);
}

/** A real Kafka broker that has these topics. */
export async function startKafka(topics) {
  const kafka = spawn(testkit, ["kafka", ...topics.flatMap((it) => ["--topic", it])], {
    stdio: ["ignore", "pipe", "inherit"],
  });
  const ended = once(kafka, "exit");
  process.on("exit", () => kafka.kill());
  for await (const line of createInterface({ input: kafka.stdout })) {
    return { address: JSON.parse(line).kafka, stop: () => (kafka.kill(), ended) };
  }
  throw new Error("Kafka did not start");
}

/** Sends one record, which is given in hex, to a new topic. */
export function produceRecord(kafka, topic, record) {
  const program = `import sys, confluent_kafka.admin as admin, confluent_kafka as kafka
_, address, topic, record = sys.argv
client, producer = (it({"bootstrap.servers": address}) for it in (admin.AdminClient, kafka.Producer))
client.create_topics([admin.NewTopic(topic, 1)])[topic].result()
producer.produce(topic, bytes.fromhex(record))
producer.flush()`;
  execFileSync(fileURLToPath(new URL("../../scripts/python", import.meta.url)), [
    "-c",
    program,
    kafka.address,
    topic,
    record,
  ]);
}

/** A schema registry that gives this schema for every id. */
export async function startRegistry(schemaType, schema) {
  const server = createServer((_, reply) => reply.end(JSON.stringify({ schemaType, schema })));
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  return { url: `http://127.0.0.1:${server.address().port}`, stop: () => server.close() };
}

/** A Python that has the packages of a requirements file. */
export function installPython(requirements) {
  const venv = fileURLToPath(new URL("../node_modules/.venv", import.meta.url));
  execFileSync("python3", ["-m", "venv", venv]);
  execFileSync(join(venv, "bin/pip"), ["install", "--quiet", "--requirement", requirements]);
  return join(venv, "bin/python");
}

/** One that asks for tokens, and leaves a killed node dead. */
export async function startCluster() {
  const dir = mkdtempSync(join(tmpdir(), "baton-console-"));
  const file = (name, content) => (writeFileSync(join(dir, name), content), join(dir, name));
  const [token, described] = ["t".repeat(32), join(dir, "data/cluster.json")];
  const flags = ["--port", "0", "--threads", "2", "--no-restart", "--admin-token-file", file("token", token)];
  flags.push("--usage-interval", "1s");
  const up = spawn(baton, ["up", "--dir", join(dir, "data"), ...flags], { stdio: ["ignore", "ignore", "inherit"] });
  const ended = once(up, "exit");
  const restarted = [];
  const end = () => (up.kill(), restarted.forEach((it) => it.kill("SIGKILL")));
  process.on("exit", end);
  await until("the cluster", () => existsSync(described) || up.exitCode !== null);
  const node = (name) => JSON.parse(readFileSync(described)).nodes.find((it) => it.name === name);
  const url = node("broker-0").url;
  const env = { ...process.env, BATON_URL: url, BATON_TOKEN: token };
  return {
    url,
    token,
    file,
    run: (words, input) => execFileSync(baton, words, { env, input, stdio: "pipe" }).toString().trim(),
    call: async (path, body) => {
      const request = { method: body ? "POST" : "GET", body: JSON.stringify(body) };
      return (await fetch(`${url}/v1/${path}`, { ...request, headers: { Authorization: `Bearer ${token}` } })).json();
    },
    kill: (name) => process.kill(node(name).pid, "SIGKILL"),
    restart: (name) => restarted.push(spawn(baton, node(name).argv.slice(1), { stdio: "ignore" })),
    signal: (name, signal) => process.kill(node(name).pid, signal),
    stop: async () => (end(), await ended, rmSync(dir, { recursive: true, force: true, maxRetries: 5 })),
  };
}
