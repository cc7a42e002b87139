# A fraction of a year lost a month

**How it showed.** `'0.99 years'` was 11 months.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Arrow's parser cuts the months off.

**Fix.** A literal's fraction of years, decades or centuries is rounded to months first.

**Test.** The script of this name.

**Cost.** That of [known_fraction_of_weeks_is_an_hour_off](known_fraction_of_weeks_is_an_hour_off.md).
