"""A CSV or NDJSON export loads back without the demand for `--holds` although a date's `format` reads it otherwise, so day and month swap.

Promise: LD4 (docs/guides/loading.md): "If a file could be either, you must say which."
Cause: `is_read_as_it_is` in `Binding::doubt`, crates/import/src/input/fields.rs, takes every `format` but the decimal comma for harmless.
Right: the load is refused until `--holds` says what the file has.
"""
from _drivers_kit import ONE_OF_EACH
from harness import Cluster, need, promised, run

MARCH = [["2026-03-02"]]


def loaded_back(c, ending):
    c.create(ending, {"due": {"type": "date", "format": "yyyy-dd-MM"}})
    c.load(ending, [{"__time": "2026-01-01", "due": "2026-02-03"}])
    need(c.rows(f'SELECT due FROM "{ending}"') == MARCH, "the event was not read by its format")
    c.cli("export", f'SELECT * FROM "{ending}"', f"{c.dir}/export.{ending}")
    c.cli("load", ending, f"{c.dir}/export.{ending}", "--replace", "all", check=False)
    return c.rows(f'SELECT due FROM "{ending}"')


def main():
    with Cluster(*ONE_OF_EACH) as c:
        need(loaded_back(c, "parquet") == MARCH, "Parquet does not load back")
        for ending in ["csv", "ndjson"]:
            rows = loaded_back(c, ending)
            promised(rows == MARCH, f"2 March came back from its export as {ending} as {rows}")


run(main)
