# A command that could not write a message ended as if it had failed

**How it showed.** With both outputs on a full disk, commands exited with 101, and `baton up` ended as soon as its cluster was ready.
`produce` and `load --replace` did so after their commits, so a script would send the events again.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** `eprintln!` panics if it cannot write, and `up` treated its greeting as an answer that must arrive.

**Fix.** A note that cannot be written is dropped. An answer whose marks cannot be written fails with 1, and a question that cannot
be shown changes nothing.

**Test.** `the_exit_status_tells_what_was_done_even_if_no_message_can_be_written`. `up` was tried by hand.

**Cost.** None.
