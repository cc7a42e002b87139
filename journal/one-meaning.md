# One text has one meaning

**The problem.** A summary is found by its expressions, and one that has outlived its raw rows cannot be built again. When a fix changed what a
text compiled to, the planner kept the old way for each earlier release, and tried them when a query found its rows gone. That was 930 lines in two
modules, about 50 branches by release, and a Bloom filter. 24 bugs came from it. Three could not be fixed in that design, and one of those was a wrong answer:
`CAST(day AS VARCHAR) = '2024-01-31'` counted a raw day alone, and nothing once the window reached rolled-up days. Real types for dates would have added a fourth compiler.

**What is needed** is a text that compiles to exactly a stored expression, in every later release.

| Option | Why not, or why |
|---|---|
| Print the stored expression as SQL, and check the round trip | Works for many, and is readable, so it is tried first. It fails where a function's name is now a macro (`REGEXP_LIKE`, `LOG`), where JSON was compared as text, and for casts of dates. Each change of the planner can break more |
| A literal that holds a whole scan expression | Always works. But any user could then send ill-typed calls to the nodes, or claim that a call cannot fail, on which row filters rely |
| A call that names the stored expression and takes only `__time`, to say whose row it is | Needs no substitution. But the optimizer copies a condition across `a.__time = b.__time`, to the other table |
| **A function for each stored expression, of the columns that it reads** | Chosen. The optimizer may move it like any function. Only expressions that the catalog already has can be called |

The function's name is a hash of its body with the columns numbered, so it outlasts a rename. Plans that call one are not cached, since whether it
exists depends on the user.

**The migration** is the last step of `baton upgrade finish`, and is safe to repeat. It compiles each declared text again. If the result differs, the text
gets its new meaning, which is built from the raw rows. With `keep.raw` the stored definition stays too, under its exact text: otherwise no summary would span
the days that were rolled up before and after the upgrade. That doubles what such a summary costs until its owner drops one.

**The cost** is that a dashboard over rolled-up days needs an edit if its expression changed, even where only a corner of its meaning did. An example is
`SUM(JSON_VALUE(j, '$.k') * n)` of 0.3.0, which now fails on a product above 2^53 where it used to round. Telling such pairs apart from real changes was what the old code did.

**Tests.** `crates/sql/tests/sql/kept.rs` needs no old binary. `testing/bugs/repro/_kept.py` has the texts of the 24 bugs' scripts, rolls them up with a released binary, and compares
each with the raw rows and with that release's answer: during the upgrade, after it, after an update, and once the summary has left the table file.
