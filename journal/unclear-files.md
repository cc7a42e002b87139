# What a file leaves open is refused

Four kinds of input could each mean two things, and 0.4.1 chose by evidence. Each now has a rule, and a refusal that names the way out. [The page on loads](loads.md) has the earlier steps of this kind.

## Decimal signs

`1.250` is 1.25 in London and 1,250 in Berlin. 0.4.1 weighed five grades of evidence from other columns, from last zeros, from bare zeros and from names like `lat`. That had 17 bug scripts, which pulled both ways:
`1.250` beside `19.99` had to load, and beside the version `2.1` had to be refused.

| Option | Why, or why not |
|---|---|
| Refuse every cell like `1.250` without a `format` | One price in a thousand has that form, so nearly every large file with fractions would be refused, and Baton's own exports too |
| Let any column of the file show the sign | Versions, months such as `11.2026` and coordinates have points in any locale. That was most of the bugs |
| Let the other files of a load show it | Folders mix locales, and an hourly load sees each file alone |
| **Only the column's own cells in that file show it. Commas between the cells mean points, unless a column has decimal commas** | Chosen. `19.99` cannot be thousands, so that is a proof and no guess |

The price is that a German sheet with `1.250` pieces beside `19,99`, and tab-separated weights with three decimals, need one edit of the table file. 0.4.1 read both rightly.
The exception for commas is a convention. A file with commas between its cells, thousands like `1.250` and no column of decimal commas is still misread. At first the exception also covered a file of one column, and ignored the columns that the table does not read.

A CSV file with a column of three decimals was saved again in 68 ways, and loaded into a new and a declared table. No number was stored wrongly. Its copies with tabs and with semicolons were refused, by this rule, and
loaded once one cell of that column was `0.125`.

## The header of CSV

A record in line 1 is noticed when the time's field is missing. If a folder gives the time, 0.4.1 took the line for a header if the table read any of its cells. But a column from `$` reads all, and a value may equal a name.
Now the line must name a field without which no row is stored, or all the fields that the table reads, or only such. Demanding all of them would refuse older files after each added column. `--header` overrules it.

For a new table only types can tell, so a file with neither times nor a named column of numbers needs that flag. 0.4.1 gave a note for numbers in line 1, and nothing for text.

## Pandas' index and periods

Pandas keeps an evenly spaced index only in the file's metadata, and periods as counts. Commit 8cef097a undid an attempt to read both, in 107 lines: the index hid a column `ID` or a folder's field,
and servers of the previous release read the same file differently. A refusal has neither problem, since the command makes it before any server reads. It takes 30 lines, and applies only if the table reads the field.
An index without a name is only the rows' numbers, and is still ignored.

## Names of one letter

Some feeds have `e` for an event's kind and `E` for its time. If the first records lacked `e`, 0.4.1 filled it from `E`. Nothing tells that from a feed whose `X` is the table's `x`.

| Option | Why, or why not |
|---|---|
| Leave the column null | A table with `x` would silently lose all its values at the upgrade |
| Change only new tables | The old ones would keep the wrong value |
| **Reject the record** | Chosen. The status shows it, and the events can be replayed once the table says which it is |

A stream that has shown both cases still leaves the column null. Loads no longer have to put together what their workers have met, so that code is gone.
