"""A grant of `JSON_VALUE(j, '$.level') <= CLAIM('level')` shows a token of level 5 the rows of levels 10 and 40.

Promise: docs/reference/arrays-and-json.md: wherever a JSON_VALUE is ordered, its numbers go by their values, also beside a string.
SECURITY.md: a row filter hides the other rows.
Cause: `compare` in crates/sql/src/definitions/claims.rs compiles the value alone, as a plain string, and so compares the texts.
Right: the rows of the same grant with a literal. Or the grant or the token is refused.
"""
from _access_kit import ADMIN, KEY, SMALL, grant, new_user
from harness import Cluster, need, promised, run, until

LEVEL = "JSON_VALUE(j, '$.level')"


def main():
    with Cluster(*SMALL, token=ADMIN) as c:
        c.create("t", {"n": "long", "j": "json"})
        c.load("t", [{"__time": "2026-01-01", "n": n, "j": {"level": n}} for n in (1, 5, 9, 10, 40)])
        own = new_user(c, "literal")
        grant(c, "literal", "t", ["read"], f"{LEVEL} <= '5'")
        need(until(lambda: c.sql("SELECT n FROM t ORDER BY 1", own)[1].get("rows") == [[1], [5]], 5), "the literal does not go by values")
        for user, condition in [
            ("below", f"{LEVEL} <= CLAIM('level')"),
            ("between", f"{LEVEL} BETWEEN 0 AND CLAIM('level')"),
            ("swapped", f"NOT CLAIM('level') < COALESCE({LEVEL}, '0')"),
            ("typed", "JSON_VALUE(j, '$.level' RETURNING BIGINT) <= CLAIM('level')"),
        ]:
            new_user(c, user)
            if c.call(f"/v1/users/{user}/grants", {"table": "t", "rights": ["read"], "where": condition})[0] == 400:
                promised(user != "typed", f"{condition} is refused")
                continue
            for level in 5, "5":
                status, reply = c.sql("SELECT n FROM t ORDER BY 1", KEY.token(user, "ann", level=level))
                promised(status == 403 or reply.get("rows") == [[1], [5]], f"{condition} with {level!r} gave {reply.get('rows', reply)}")
        for condition in f"{LEVEL} = CLAIM('level')", "JSON_VALUE(j, '$.day' RETURNING VARCHAR) >= CLAIM('since')":
            status, reply = c.call("/v1/users/literal/grants", {"table": "t", "rights": ["read"], "where": condition})
            promised(status == 200, f"{condition} is refused: {reply}")


run(main)
