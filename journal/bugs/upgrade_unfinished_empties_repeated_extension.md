# During an upgrade, a repeated extension was stored as the empty list

**How it showed.** Until `upgrade finish`, the extension `[7, 8]` was stored as `[]`, where 0.3.0 stores nothing. No release had this bug.

**Found by** a review of [the fix that reads extensions](input_avro_decimal_read_as_text.md).

**Cause.** The older decoding skipped an extension's entries, but still wrote each repeated field of the message.

**Fix.** The older decoding leaves out the field too.

**Test.** The script, which needs 0.3.0, and `the_older_decoding_knows_no_extensions`.

**Cost.** None.
