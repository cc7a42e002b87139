# JSON text was loaded as a JSON string

**How it showed.** An export that was loaded back had null at every path, in some tables.

**Found by** the search for bugs at 665e1bf.

**Cause.** Parquet had two converters, which differed, and CSV took only numbers, arrays and objects for JSON.

**Fix.** The shaper converts everything. The columnar shortcut is left only for scalars, and gives any batch that it cannot
convert to the shaper. `is_meant_as_json` is the one rule for text in CSV and Parquet, also where a path or `explode` leads into
it. `""` in CSV is the empty string.

**Test.** The script of this name, `commands/round_trip.rs`, and `text_for_json_or_an_array_is_read_alike_from_csv_and_parquet`.

**Cost.** Parquet with lists, structs or JSON is converted row by row, which is slower (not measured). Text for a `json` column
that is not JSON is refused. Bytes within JSON are always Base64.
