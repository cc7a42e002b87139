# Spark's Julian dates were days off

**How it showed.** 1500-03-01 became 1500-03-11.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Spark's marks in the footer were ignored.

**Fix.** In a file with those marks, or from Spark 2, dates and times before 15 October 1582 are moved by whole days, in UTC. Spark's shifts
of minutes for local mean times before 1900 are not applied.

**Test.** The script of this name.

**Cost.** One more pass over the times of such files. Not measured.
