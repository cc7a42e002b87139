# A repeated group took quadratic time

**How it showed.** `SUBSTRING(page FROM '<body>((.|\n)*)</body>')` was refused as too costly for 60 kB. No release had this.

**Found by** an independent test of [another fix](sql_postgresql_pattern_takes_first_choice.md).

**Cause.** Each round of a repeated group searched all the rest of the text, even if nothing read the group.

**Fix.** Groups after the last that is read are not worked out. Greedy rounds first take all that they can without a look at the rest, and a search
ends where its longest possible match would. A repeated group that is read, and is lazy or has no longest match, is still charged for the rest in each round.

**Test.** The script of this name.

**Cost.** One more pass where the greedy rounds do not use up the text.
