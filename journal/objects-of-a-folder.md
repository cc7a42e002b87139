# A folder that has lost objects stops its load

**The problem.** A table remembers the objects that it has loaded, so a folder can be loaded every hour. If the folder's owner compacts or renames
loaded objects, their rows come back under new names. They then count twice, or in a table with a key undo later changes. But objects also just expire,
and then the new ones are really new. 0.4.1 told the two apart by hashes of each object's first row. That guess had 37 bug scripts, and 13 of its bugs came with the fix
of another. The five worst open issues were its, and it kept hashes of rows that outlasted an erasure.

It could not be mended. In a table with a key, a snapshot that goes back to an earlier state has the very bytes of a renamed old one. Only the owner knows which it is.

**The rule.** An object is its name and its ETag. If loaded objects have left the folder and new ones have come, the load stops until it gets `--replace` or `--allow-repeats`.

## Options

None of these was timed, since they differ in what they get wrong and not in their cost.

| Question | Option | Why, or why not |
|---|---|---|
| What is the folder? | The hash of the command's addresses and its user, as in 0.4.1 | It needs no new state. But a load of `day=1/` after loads of its parent sees nothing gone, and nor does another user |
| | **Each object keeps a hash of every folder above it** | Chosen. It takes 8 bytes for each level, and no address or user gets round it |
| Who compares? | The command, from the names that the table sends it | A writer could then guess at the names that others have loaded |
| | The command, by counting the listed objects of each load | It needs no new request, but cannot say which objects have gone |
| | **The broker, from 8 bytes for each listed object** | Chosen. One request of 64 MiB holds three million objects |
| How long is an object missed? | For ever | After one compaction and a replacement of its day, every later load would need the flag, which then protects nothing |
| | **Until a load with a flag has finished** | Chosen. That load keeps the names, so its rollback makes them count again |

A replacement with wildcards may have read only some of the compacted objects. So it settles only the loads whose rows all lie in its interval.

## What it changed

The code that hashed and compared rows is gone, with the second reading of files that it needed. Its types stay in `row_mark.rs`, since format 10 must be decoded, and
`baton upgrade finish` blanks the stored hashes. Objects that 0.4.1 loaded keep its hash of their addresses, and are missed by a load of the same addresses and user.
The 37 scripts became one table of cases, `connect_objects_of_a_folder`.

The price is one flag for an inbox, or for a folder whose objects expire before their rows. With that flag in a schedule, a compaction there passes, where 0.4.1 would often have noticed it.

## What is left

- A copy whose original is still there is a new object. So is one that comes back after its going was accepted, if it has another name.
- While brokers have both releases, a load of a bucket's folder fails unless the command has its broker's release. Keeping both protocols would have kept code only for that hour.
  If a broker of 0.4.1 runs a load on newer servers, its objects get no folder, and are not missed later.
- Before the upgrade is finished, the flag is needed each time.
