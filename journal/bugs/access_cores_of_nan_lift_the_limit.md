# `--cores NaN` lifted the limit

**How it showed.** `baton user limit --cores NaN` said "done", and removed the limit.

**Found by** following up a lead that the fixes for 0.4.1 had left.

**Cause.** JSON has no NaN or infinity, so the command sent no limit.

**Fix.** `--cores` and `--total-cores` take only finite numbers.

**Test.** The script of this name.

**Cost.** Not measured.
