#!/usr/bin/env python3
"""After a rename, `baton user list` shows a row filter that is not the one in force.

Promise: P10, SECURITY.md: a row filter "follows a column that is renamed", and `baton user list` prints the users' rights. Refusals
send the admin there to find a grant that must be revoked for a widening or a `--forget`, and made again afterwards.
Cause: `Grant::rows` keeps the text as it was written, and `users::list` gives that. Once another column has the old name, the
text is a valid condition on that column: the list says that the user sees other rows, and granting it again shows those.
Right: the listed condition selects just the rows that the user sees.
"""
from _life import *
from _secure import ADMIN, user


def attempt(c, name, is_renamed):
    """The ids that the user sees, those that the listed condition selects, and those that it sees once that is granted again."""
    table = c.create(name, {"id": "long", "tenant": "string"})
    token = user(c, name, name, ["read"], "tenant = 'acme'")
    if is_renamed:
        table["columns"][2].update(name="payer", was="tenant")
        update(c, table)
    table["columns"].append({"name": "tenant" if is_renamed else "owner", "type": "string", "from": "owner"})
    update(c, table)
    c.load(name, [{"__time": TODAY, "id": 1, "tenant": "acme", "owner": "zed"}, {"__time": TODAY, "id": 2, "tenant": "zed", "owner": "acme"}])
    seen = lambda: c.rows(f"SELECT id FROM {name}", token=token)
    before = seen()
    need(before == [[1]], f"the user sees {before}")
    listed = next(it for it in c.call("/v1/users")[1] if it["name"] == name)["grants"][0]["where"]
    selected = c.rows(f"SELECT id FROM {name} WHERE {listed}")
    c.cli("user", "grant", name, name, "read", "--where", listed)
    return listed, selected, seen()


def main():
    with Cluster(*QUICK, token=ADMIN) as c:
        need(attempt(c, "control", False)[1:] == ([[1]], [[1]]), "the list is wrong without a rename")
        listed, selected, again = attempt(c, "t", True)
        promised(selected == again == [[1]], f"the user sees row 1, but is listed with {listed}, which selects {selected}; granted again, it shows {again}")


run(main)
