# The finer sketch of quantiles kept a day of latencies from being rolled up

**How it showed.** A summary of latencies with three decimals, by 120 hosts, outgrew a job's memory at 1 and 2 GiB. A p99 by hour and host took 13 s, and had taken 0.1 s.

**Found by** a tester of the fix for [sql_quantile_lies_outside_the_values](sql_quantile_lies_outside_the_values.md), which had caused it.

**Cause.** Each cell kept up to 2,048 distinct doubles, also where 7 significant bits told them apart well enough.

**Fix.** Values that round to over 256 numbers of 7 bits keep no more bits, which have [since become 10](sql_quantile_of_a_bell_is_far_from_its_rank.md). That count only grows with the values, so the order of merges still does not show.
Values that lie closer together [still take the room](sql_narrow_quantiles_outgrow_roll_up.md).

**Test.** The script, and `widely_spread_values_take_a_fraction_of_what_exact_ones_would`.

**Cost.** A quantile is sure to be exact only up to 256 distinct values, where it was up to 2,048. The tests still demand 2,048 of values that are not
widely spread. For the others, exact doubles would take the very room that this bug was about.
