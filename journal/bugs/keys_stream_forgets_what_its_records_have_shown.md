# A stream forgot what its records had shown

**How it showed.** Debezium's times and Avro's dates mixed units too, and a new table stored `E` in `e` after events that had both.

**Found by** trying variants of `known_new_schema_mixes_units_in_a_long` and `known_upgrade_fills_column_from_other_field`.

**Cause.** Each record was read by itself.

**Fix.** The same as there. What is settled outlasts updates and renames.

**Test.** The script of this name.

**Cost.** See there.
