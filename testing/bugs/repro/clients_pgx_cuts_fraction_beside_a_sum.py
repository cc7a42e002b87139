"""Go's driver pgx silently cuts 0.5 to 0 in `SUM(n) + $1` and `COALESCE(SUM(n), $1)`, where PostgreSQL 15 keeps it.

It needs Go, and fetches the driver by itself. compatibility.md can be read to allow an `int8` there, and does not list pgx.
Promise: CL7 (docs/reference/compatibility.md): a parameter without a type gets that of its first use, "as in PostgreSQL".
Cause: `unify` in crates/sql/src/typing/parameters.rs describes it as `int8`, where PostgreSQL says `numeric`. Only asyncpg is spared, by
crates/api/src/postgres/fractions.rs.
Right: the fraction counts, or the query fails.
"""
import os
import pathlib
import shutil
import subprocess
import tempfile

from _drivers_kit import ONE_OF_EACH, URL
from harness import Cluster, need, promised, run

PROGRAM = """package main
import ("context"; "fmt"; "os"; "github.com/jackc/pgx/v5")
func main() {
    session, failure := pgx.Connect(context.Background(), os.Args[1])
    if failure != nil { panic(failure) }
    var answer float64
    if session.QueryRow(context.Background(), os.Args[2], 0.5).Scan(&answer) != nil { fmt.Print("failed") } else { fmt.Print(answer) }
}"""
CLIENT = pathlib.Path(tempfile.gettempdir(), "baton-pgx-5.7.1")


def build_client():
    with tempfile.TemporaryDirectory() as folder:
        pathlib.Path(folder, "main.go").write_text(PROGRAM)
        for step in [["mod", "init", "ask"], ["get", "github.com/jackc/pgx/v5@v5.7.1"], ["build", "-o", CLIENT]]:
            subprocess.run(["go", *step], cwd=folder, capture_output=True, check=False)


def by_pgx(query):
    return subprocess.run([CLIENT, URL, query], capture_output=True, text=True, check=True).stdout


def main():
    need(CLIENT.exists(), "Go or the driver is missing")
    with Cluster(*ONE_OF_EACH) as c:
        c.rows("CREATE TABLE t AS SELECT 15 AS n")
        for query, wanted in [("SELECT SUM(n) + $1 FROM t", "15.5"), ("SELECT COALESCE(SUM(n), $1) FROM t WHERE n = 0", "0.5")]:
            need(by_pgx(query.replace("$1", "$1::float8")) == wanted, "the control with a cast failed")
            got = by_pgx(query)
            promised(got in (wanted, "failed"), f"{query} with 0.5 gave {got}, not {wanted}")


if not CLIENT.exists() and shutil.which("go") and "BATON_REPRO_INSIDE" not in os.environ:
    build_client()
run(main)
