# A deletion that a store carried out late could take a restored file

**How it showed.** By reading: a deletion times out at a gateway, and its repeat succeeds. An operator restores the file and takes deep storage over. Then the first request arrives.

**Found by** the design of takeovers, which stated it as a limit (K9).

**Cause.** The store's client repeated the request by itself. So the guard saw only a success, and removed the announcement from which a takeover makes its spare copies.

**Fix.** Segments are deleted through a client that repeats nothing. The guard repeats, and keeps the announcement if any attempt has failed.

K9's other half stays: a deletion that cannot be announced because deep storage refuses all writes, by a coordinator that then pauses across a takeover. The two owners
share only deep storage, and there the former can only delete. Deleting a file that was put there for the purpose would tell the takeover that some files are in danger, but not
which, so it could only copy all of a store that has just been full, or ask for what the guide's first step asks anyway. Not deleting would leave a full store full for good, erased rows
included. The case is never silent: queries fail with `missing_data`, and the backup that was restored has the file.

**Test.** `a_deletion_that_is_carried_out_after_its_repeat_takes_no_restored_file`.

**Cost.** Each deletion that meets an error leaves one small file in `cluster/deleting`.
