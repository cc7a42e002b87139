# An admin's load lent its S3 keys to a writer's load

**How it showed.** A writer started a load under the name of an admin's usual command. The admin's `baton load` attached to it, and the writer's load
then read an object that only the admin's keys open.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Listing and watching loads went by `Caller::oversees`, which for an admin covers everybody's. Whoever watches a load also replaces its
keys.

**Fix.** A load is listed for, and takes keys from, only the credential that runs it (`Credential::as_sole_owner`). Another credential that sends
parts for it gets `conflict`. An admin may still look at its progress without keys.

**Test.** The script of this name.

**Cost.** A command that is run again with another token starts a load of its own. Speed not measured.
