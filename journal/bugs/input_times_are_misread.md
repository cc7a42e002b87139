# Some usual ways to write a time were stored as another time

**How it showed.** `20240305080001` in CSV was stored in the year 2611, `01:30 EST` as summer time, `03:00 PM` at night, and `2024-03-05 08-15` with an
offset of 15 hours. In an inferred table, `3/24/24` among whole years was in the year 24, and seconds among milliseconds were in 1970.

**Found by** a tester of the clients and of loads.

**Cause.** Events were read as leniently as Joda-Time and ISO 8601 allow, and any integer was milliseconds.

**Fix.** For events, a pattern is read strictly: an abbreviation is an offset, `yyyy` needs four digits, and AM or PM must agree with the hour. Without a
pattern, only seconds may have a fraction, and only a time with minutes a negative offset. A load asks for a format if most of a file's first numbers look like
`yyyyMMdd` or `yyyyMMddHHmmss`, and inference asks if some numbers have a larger unit than the others.

**Test.** The script, `a_pattern_stores_no_event_at_another_time`, and `numbers_that_look_like_epoch_seconds_need_a_format`.

**Cost.** New rejections. A producer that writes `EST` for New York's summer time is now taken at its word. Streams change when the upgrade is finished, and
an integer in a stream is still milliseconds. `TIME_PARSE` goes on reading as Druid does.
