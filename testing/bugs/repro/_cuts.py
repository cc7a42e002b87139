"""Two tables that differ only in hidden rows, and whose files were cut before a user got a row filter."""

from _secure import ADMIN, user
from harness import DAY, Cluster, need, now_ms, promised, until


def load_and_cut(cluster: Cluster, table: str, own: list[dict], hidden: list[dict]) -> None:
    """Loads about 12,000 rows of one hour as small files, and waits until they have been cut along the sort key."""
    for load in range(12):
        cluster.load(table, (own + hidden)[load::12])
    shards = f"SELECT COUNT(*) > 1 FROM sys.segments WHERE table_name = '{table}' AND origin = 'shard'"
    need(until(lambda: cluster.rows(shards) == [[True]], 120), "the files were not cut")


def compare_sums(awaits_rewrite: bool) -> None:
    with Cluster("--threads", "2", "--file-rows", "1000", token=ADMIN) as cluster:
        at, sums = (now_ms() // DAY - 10) * DAY, {}
        own = [f"{at},acme,b,1e16\n", f"{at},acme,y,1\n", f"{at},acme,z,1\n"]
        for letter in "am":
            table = f"hidden_{letter}"
            cluster.create(
                table,
                {"tenant": "string", "email": "string", "x": "double"},
                sort_by=["email"],
            )
            for load in range(12):
                hidden = [f"{at + n},rival,{letter}{n}-{load},1\n" for n in range(990)]
                cluster.cli(
                    "load",
                    table,
                    cluster.file(
                        "rows.csv",
                        "__time,tenant,email,x\n" + "".join(hidden + own * (load == 0)),
                    ),
                )
            shards = f"SELECT COUNT(*) > 1 FROM sys.segments WHERE table_name = '{table}' AND origin = 'shard'"
            need(
                until(lambda shards=shards: cluster.rows(shards) == [[True]], 60),
                "the files were not cut before the grant",
            )
            token = user(cluster, table, table, ["read"], "tenant = 'acme'")
            sums[letter] = lambda table=table, token=token: cluster.sql(
                f"SELECT SUM(x) FROM {table}", token, cache=False
            )[1].get("rows")
        need(all(ask() for ask in sums.values()), "the row filter does not work at all")
        rewritten = (
            "SELECT COUNT(*) FROM sys.tuning WHERE kind = 'tenant' AND coverage = 1"
        )
        if awaits_rewrite:
            promised(
                until(lambda: cluster.rows(rewritten) == [[2]], 90, 0.5),
                "the files were not rewritten",
            )

        def got() -> list[object]:
            return [ask() for ask in sums.values()]

        promised(
            not until(lambda: got()[0] != got()[1], 40, 0.5),
            f"by the first letter of the hidden values, the sums are {got()}",
        )
