# A lone null was exported as the empty string

**How it showed.** An export of one column had `""` for both.

**Found by** the search for bugs at 665e1bf.

**Cause.** The rule of Druid's route, where a blank line ends the reply, applied to exports.

**Fix.** Only that route keeps the rule. Exports write a blank line, as `baton sql`, the console and PostgreSQL do, and a load
reads it as null.

**Test.** The script of this name, and `commands/round_trip.rs`.

**Cost.** Readers that skip blank lines skip those nulls. CSV has no third way to write an empty cell.
