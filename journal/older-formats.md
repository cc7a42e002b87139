# Older formats: one migration, and no gates

## The problem

0.3.1 could share a cluster with nodes of 0.2 and 0.3.0. That took some thirty gates in the roles, and one of them fell back to a row filter that
leaks. CI never ran two releases together. Stored data of every release must still open whole.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| A command that rewrites a stopped cluster, after a final snapshot and with empty tails | It would let the catalog's old branches and `Decoding::V0_3` go. But neither a killed cluster nor a backup is in that state, and the command itself would need those branches to get there |
| Refuse an older catalog, and ask for 0.3.1 first | A backup could then be opened only with two binaries |
| Raise the catalog to format 8 with the existing `Op::FinishUpgrade`, before any role uses it | Nodes of 0.3.1 replay that op alike, so a cluster of 0.3.1 that never finished its own upgrade need not stop |

A coordinator adds the op to the commit that makes it the leader, so no term has an older format. Any other new node proposes it to a leader of 0.3.1.
A broker pins no version before it. The catalog keeps its branches for replaying old commits, and the old decoding still rebuilds a lost checkpoint.

## Telling an old node from a recent one

The greeting cannot do it, since 0.3.0 and 0.3.1 both greet with 7. So 0.3.0 is known by its heartbeats, and a coordinator listens for 3 s before it
migrates. 0.2 greets with 6 and is now refused, so it sends no heartbeats, and would have counted as stopped. A new coordinator would then have
migrated a running cluster. So it also calls every registered node, and that refusal has a type of its own, `CallError::Outdated`.

## What had to stay

- **The gate of etcd's last pulse.** A coordinator pulses before it is refused, and would bring back [an old bug](bugs/upgrade_again_after_rollback_with_etcd.md).
- **The bytes of `verify` and `recheck`.** 0.3.1 ignores them but expects them, and the encoding goes by position. `Vacant` keeps their places.

The schemas of 0.2 and 0.3.0 have gone, since that of 0.3.1 marks each field that came later.

## The samples

A new assertion showed that the sample of 0.2 had no commit after its last snapshot. So all three were made anew by the real binaries, with an unsealed tail
under a deletion, later commits, and a user with a row filter. For the older two, `scripts/make-release-sample` ran without `--drop-summaries` and the key
`CAST(day AS VARCHAR)`, whose meaning has changed, and for 0.2 without the table `typed`.

Two tests of a running cluster in format 6 or 7 have gone: coarse quantiles, and refused column types. One of an option of format 9 takes the latter's place.

## The scripts

Each name is without its `upgrade_`. A script now names its release, and `scripts/released-binary` builds that.

| What became of it | Scripts |
|---|---|
| Removed, since it needs new code at work in format 6 or 7 | `unfinished_drop_ignores_update`, `unfinished_loses_fine_fractions` |
| Starts from 0.3.1 | `old_leader_commits_new_function`, `again_after_rollback_with_etcd`, `finish_trusts_former_process` |
| Has 0.3.1 do what came before the finish, and then goes node by node | `earlier_replacement_holds_up_erasure`, `earlier_sketch_rounds_quantiles`, `needless_token_gets_repeat_refused`, `overtaken_append_counts_twice`, `repeat_of_released_append_is_refused`, `users_repeat_of_released_append_is_refused`, `replacement_across_finish_drops_rejected`, the three `restore_before_finish_*`, `unfinished_empties_repeated_extension`, and `quantiles_merge_with_earlier_sketches`, which has lost its mix of servers |
| Stops and starts | `casts_of_dates_keep_their_meaning`, which has lost its new broker among old nodes, `finish_changes_values_under_row_filter`, `nameless_admin_append_is_dropped`, `refused_formula_changes_the_others`, `substring_fails_until_finish`, `twice_widened_values_differ`, `rolled_up_twice_widened_values_differ`, `users_repeat_released_earlier_is_refused`, and also `life_old_leaf_fixes_list_of_empty_days` and `life_replay_after_upgrade_brings_erased_back` |
| Unchanged, since it needs no earlier release | `certificate_expires_unannounced`, `compose_open_to_rebinding`, `systemd_stop_kills_workers` |
| New | `older_data_opens_whole` |

All others were about kept summaries, which now have [one meaning for each text](one-meaning.md).

## What was run

The machine was shared, with a load average of 40 to 70 on 32 cores.

- `older_data_opens_whole` passed at its first run. Each of the five roles was refused beside 0.2 and beside 0.3.0. Each was also the first new node in an unfinished
  cluster of 0.3.1. A restart and the next ten events then took 0.7 to 1.3 s, and 4.2 s for a coordinator that migrates.
- `testing/audit/run --short --upgrade-from` 0cc2578, seed 560970, passed with 1,891 answers while upgrading. After the rechecks had been removed, so did seed 287482, with 1,953.
