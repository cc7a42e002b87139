# A file without the `was` emptied a renamed column

**How it showed.** The owner tidied the `was` away. Every later event stored null in that column.

**Found by** an independent test of the clients.

**Cause.** The implied `from` was handed on only while the file had the `was`.

**Fix.** Such a file is refused, with the two `from`s to choose between. Handing the field on silently was written first and taken out: an owner whose
producers have moved on removes both `was` and `from` to read the new name, and would then get nulls.

**Test.** The script of this name, and `ops_renamed_column_goes_null_without_was`.

**Cost.** One more edit of such a file.
