# Restore skips events of added topic

**How it showed.** With `"start": "latest"`, a restore lost every saved event of a topic that had been added since the backup.

**Found by** an independent test of the operator's tools.

**Cause.** `latest` was resolved anew when the table file was applied again.

**Fix.** The coordinator logs the offsets at which a topic begins, and `baton table create` and `update` take them as `--start-offsets`. For a day
after a takeover, `latest` is refused for a new topic without them.

**Test.** The script of this name for the refusal, and ops_restore_repeats_updates_at_their_offsets for the guide.

**Cost.** During that day, a topic that is really new needs a time in the place of `latest`.
