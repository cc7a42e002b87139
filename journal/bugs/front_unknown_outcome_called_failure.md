# Commands called a change failed whose outcome was unknown

**How it showed.** By reading: after a gateway's 504 with a JSON body a committed load said "nothing was loaded", and `baton
produce` said that a batch had failed which may have been appended.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** Any code that the client did not know was a refusal, and so was a 401 or 403 for a repeat.

**Fix.** Only a broker's code with its own status is a refusal. A denial after an unclear reply leaves the outcome unknown.
`produce` names the lines that are in doubt.

**Test.** `only_a_brokers_own_error_is_a_refusal` in `cli/src/client.rs`.

**Cost.** None.
