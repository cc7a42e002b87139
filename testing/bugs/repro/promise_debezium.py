"""Promise: the guide's table has the rows of a real PostgreSQL table that Debezium follows (docs/guides/changing-rows.md, KY1 and KY2).
Cause: none is known. This is a check.
Right: the tables are equal after a snapshot and an incremental one, both during updates, changes of keys and deletions, with long values.
Needs: PostgreSQL's server and its user, a JDK, Maven, and root, so as to become that user."""
import json
import os
import random
import re
import shutil
import subprocess
import tempfile
from pathlib import Path

from _durable import Kafka
from _keys_kit import SMALL, status_of
from harness import Cluster, need, promised, run, until

GUIDE = Path("docs/guides/changing-rows.md").read_text()
DEBEZIUM = "2.7.3.Final"
JARS = Path(f"~/.cache/baton/debezium-{DEBEZIUM}").expanduser()
ROWS = 20_000
# Baton has PostgreSQL's usual port.
PORT = 6543
LONG_NAME = "(SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 400))"
ENGINE = """
import io.debezium.engine.DebeziumEngine;
import io.debezium.engine.format.Json;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.serialization.StringSerializer;

class Engine {
    public static void main(String[] arguments) throws Exception {
        var settings = new java.util.Properties();
        settings.load(new java.io.FileReader(arguments[0]));
        var kafka = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
        DebeziumEngine.create(Json.class).using(settings).notifying(it -> {
            if (it.destination().endsWith(".campaigns")) kafka.send(new ProducerRecord<>(it.destination(), it.key(), it.value()));
        }).build().run();
    }
}
"""


def fetch_jars():
    """This needs the network, so it runs before the script enters its namespaces."""
    named = lambda name: f"<groupId>io.debezium</groupId><artifactId>{name}</artifactId><version>{DEBEZIUM}</version>"
    needed = "".join(f"<dependency>{named(it)}</dependency>" for it in ["debezium-embedded", "debezium-connector-postgres"])
    JARS.mkdir(parents=True, exist_ok=True)
    (JARS / "pom.xml").write_text(f"<project><modelVersion>4.0.0</modelVersion>{named('test')}<dependencies>{needed}</dependencies></project>")
    copy = "org.apache.maven.plugins:maven-dependency-plugin:3.11.0:copy-dependencies"
    if subprocess.run(["mvn", "-q", "--batch-mode", copy, "-DoutputDirectory=."], cwd=JARS, check=False).returncode == 0:
        (JARS / "done").touch()


def psql(text, check=True):
    command = ["psql", "-h127.0.0.1", f"-p{PORT}", "-Upostgres", "-qAt", "-vON_ERROR_STOP=1"]
    done = subprocess.run(command, input=text, text=True, capture_output=True, check=False)
    need(not check or done.returncode == 0, done.stderr)
    return done.stdout


def start_postgres(c, folder):
    programs = need(sorted(Path("/usr/lib/postgresql").glob("*/bin/initdb")), "PostgreSQL's server is not installed")[-1].parent
    shutil.chown(folder, "postgres")
    as_its_user = {"user": "postgres", "cwd": folder}
    need(c.spawn([programs / "initdb", "--no-sync", "-Atrust", folder], **as_its_user).wait() == 0, "initdb failed")
    c.spawn([programs / "postgres", "-D", folder, "-k", folder, f"-p{PORT}", "--wal_level=logical", "--fsync=off"], **as_its_user)
    need(until(lambda: psql("SELECT 1", check=False), 60), "PostgreSQL did not start")


def start_debezium(c, kafka):
    settings = {
        "name": "shop",
        "topic.prefix": "shop",
        "bootstrap.servers": kafka.address,
        "connector.class": "io.debezium.connector.postgresql.PostgresConnector",
        "offset.storage.file.filename": f"{c.dir}/offsets",
        "plugin.name": "pgoutput",
        "database.hostname": "127.0.0.1",
        "database.port": PORT,
        **dict.fromkeys(["database.user", "database.password", "database.dbname"], "postgres"),
        "signal.data.collection": "public.signals",
        "converter.schemas.enable": "false",
        "decimal.handling.mode": "string",
    }
    file = c.file("debezium.properties", "".join(f"{name}={value}\n" for name, value in settings.items()))
    return c.spawn(["java", "-Xmx512m", "-cp", f"{JARS}/*", c.file("Engine.java", ENGINE), file])


def change_some(dice):
    """The transaction stays open for a while, so that a snapshot begins between some writes and their commit."""
    changes = ["DELETE FROM campaigns", *(f"UPDATE campaigns SET {it}" for it in ["budget = budget + 1", f"name = {LONG_NAME}", "id = DEFAULT"])]
    texts = [f"{change} WHERE id = {dice.randrange(ROWS)}" for change in changes * 3]
    others = ["INSERT INTO campaigns (name) VALUES ('new')", "UPDATE campaigns SET budget = budget + 1 WHERE id <= 3"]
    psql(";".join(["BEGIN", *texts, *others, "SELECT pg_sleep(0.1)", "COMMIT"]))


def compare(c, mark):
    psql(f"INSERT INTO campaigns (name) SELECT '{mark}' FROM generate_series(1, 100)")
    # So many rows reach every partition, behind all earlier changes.
    need(until(lambda: c.rows(f"SELECT COUNT(*) FROM campaigns WHERE name = '{mark}'") == [[100]], 120), f"{status_of(c, 'campaigns')}")
    theirs = json.loads(psql("SELECT json_agg(json_build_array(id, name, budget) ORDER BY id) FROM campaigns"))
    ours = c.rows("SELECT campaign_id, name, budget FROM campaigns ORDER BY 1")
    promised(ours == theirs, f"after the {mark}, these rows differ: {str(set(map(tuple, ours)) ^ set(map(tuple, theirs)))[:300]}")
    promised(not status_of(c, "campaigns")["rejected"], f"records were rejected: {c.rows('SELECT reason FROM sys.rejected')[:3]}")


def main():
    need((JARS / "done").exists(), "Maven did not fetch Debezium")
    with tempfile.TemporaryDirectory(dir="/tmp", ignore_cleanup_errors=True) as folder, Cluster(*SMALL) as c:
        kafka, dice = Kafka(c), random.Random(1)
        table = json.loads(re.search(r"```json\n(.*?)```", GUIDE, re.DOTALL)[1])
        table["source"]["kafka"] = kafka.address
        kafka.create(table["source"]["topic"], 3)
        c.cli("table", "create", "-", stdin=json.dumps(table))
        start_postgres(c, folder)
        psql(f"""CREATE TABLE campaigns (id bigserial PRIMARY KEY, name text, budget numeric(12));
                 CREATE TABLE signals (id text PRIMARY KEY, type text, data text);
                 INSERT INTO campaigns (name, budget) SELECT CASE WHEN n <= 3 THEN {LONG_NAME} ELSE 'old' END, n FROM generate_series(1, {ROWS}) n;""")
        psql(";".join(re.findall(r"`(ALTER TABLE campaigns .*?)`", GUIDE)))
        engine = start_debezium(c, kafka)

        def write_until(condition):
            has_shown = until(lambda: change_some(dice) or engine.poll() is not None or c.rows(f"SELECT 1 FROM campaigns WHERE {condition} LIMIT 1"), 120, 0)
            need(has_shown and engine.poll() is None, f"Debezium has ended, or no row has {condition}")

        write_until("op = 'u'")
        compare(c, "first snapshot")
        psql("UPDATE campaigns SET budget = budget * 2")
        compare(c, "update of all rows")
        psql("""INSERT INTO signals VALUES ('again', 'execute-snapshot', '{"data-collections": ["public.campaigns"]}')""")
        write_until(f"op = 'r' AND campaign_id > {ROWS}")
        compare(c, "incremental snapshot")


if not (JARS / "done").exists() and shutil.which("mvn") and "BATON_REPRO_INSIDE" not in os.environ:
    fetch_jars()
run(main)
