#!/usr/bin/env python3
"""A string that is continued on the next line loses its second part, which is taken for an alias.

Promise: Q9 of PROMISES.md. In Druid and in PostgreSQL two strings with a line break between them are one.
Cause: the parser takes any string after a select item for its alias.
Right: the whole string, or a refusal.
"""
from _sql import *


def main():
    with Cluster("--servers", "1", "--ingesters", "1") as c:
        shop(c)
        control(c, "SELECT 'Ab' ||\n'c' AS 'name'", [["Abc"]])
        for query in ("SELECT 'Ab'\n'c'", "SELECT E'Ab' -- more\n'c'"):
            right_or_refused(c, query, [["Abc"]])
        right_or_refused(c, "SELECT country = 'D'\n'E' FROM users WHERE id = 1", [[True]])


run(main)
