# The repeat of an old change made deep storage look like another history

**How it showed.** Deep storage was moved without `confirmations/`. A client repeated an older change, and at their next start coordinators and brokers refused to run.

**Found by** a review of the fix for [durable_repeated_change_is_not_noted](durable_repeated_change_is_not_noted.md), which had caused it.

**Cause.** The repeat noted the version of its change. That became deep storage's only note, and was below the nodes' copies.

**Fix.** It notes the version of the catalog in which the receipt was found.

**Test.** The script.

**Cost.** A repeat writes a note whenever there has been a commit since the last one, so it can fail while deep storage is full or down.
