# A throttled read let an export be shaped again

**How it showed.** Its computed column was computed twice.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The search for a file's fields dropped every error.

**Fix.** A `Source` remembers a failed read, and every reading of text ends by checking that. So code that passes over damage cannot pass
over a failed read.

**Test.** The script of this name, and `input_each_request_of_a_load_fails`, which fails each request of a load in turn.

**Cost.** Not measured.
