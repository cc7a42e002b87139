# A lifted literal changed what ORDER BY meant

**How it showed.** An order that repeated `CASE WHEN __time > TIMESTAMP '...' ... END AS cost` sorted by that expression of the alias.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The plan cache gives each literal its own placeholder, so the two expressions were no longer equal. The same held for a literal
in a subquery, and in `HAVING`.

**Fix.** `require_known_repeats` in `sql/src/rewrite/output.rs` refuses a shape in which placeholders could decide this, and the statement
is planned with its values. Sharing a slot between equal literals was turned down: the lexer runs for every cached query.

**Test.** The script of this name, and `cases/scopes.txt`.

**Cost.** Such a query is cached with its literals, or not at all. It takes a placeholder in both the clause and a selected expression that
reads an aliased name. Not measured.
