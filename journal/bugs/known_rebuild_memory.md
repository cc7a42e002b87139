# Rebuilding a lost seal of exploded records took its ingesters to nearly twice their memory

**How it showed.** A seal of 490,000 rows of 1,000 columns was lost, and both ingesters of 1 GiB passed their `--memory`.

**Found by** the search for bugs at 665e1bf.

**Cause.** All of a tail entry's rows were gathered unpacked, with no reservation. A seal is limited by its packed size alone.

**Fix.** The rows are packed whenever they reach `--checkpoint-bytes`, within the checkpoints' budget, and the seal is made of those
pieces, as it first was. The 60 s for a whole rebuild are now the time for which the log may give nothing, so a large one can end.

**Test.** The script.

**Cost.** A large rebuild encodes its rows twice. Not measured.
