"""Until an upgrade from 0.4.0 is finished, table files and deletions that 0.4.0 took are refused for functions that nobody wrote.

Promise: UP1 and UP3 (docs/guides/upgrading.md): "Run like this for as long as you like". Only new features are refused.
Cause: JSON_VALUE of a string compiles to `try_parse_exact_json`, and a comparison of two JSON_VALUEs to `json_scalar_equality_key`,
whatever the cluster's format. The check of the commit then refuses them.
Right: both are taken, as by 0.4.0 and as after the finish.
"""
from _upgrade import QUICK, V0_4, OldCluster
from harness import need, promised, run


def main():
    with OldCluster(V0_4, *QUICK) as c:
        def refusals(name):
            replies = [
                c.call("/v1/tables", {**file, "name": name}),
                c.call("/v1/tables/t/delete", {"where": "JSON_VALUE(ext, '$.buyer') = JSON_VALUE(ext, '$.seller')"}),
            ]
            return [reply["message"] for status, reply in replies if status != 200]

        file = c.create("t", {"body": "string", "ext": "json", "country": {"type": "string", "as": "JSON_VALUE(body, '$.country')"}})
        need(not refusals("released"), "0.4.0 refuses them too")
        c.upgrade(finish=False)
        refused = refusals("unfinished")
        c.finish()
        need(not refusals("finished"), "they are refused after the finish too")
        promised(not refused, f"before the finish: {refused}")


run(main)
