# Large statements side by side failed midway as overload

**How it showed.** Of twelve `CREATE TABLE AS` at once, about half got a 429.

**Found by** the independent search for bugs at 92073b48.

**Cause.** A streamed query reserved each share and each batch without waiting, and shares had 32 MiB whatever the broker's size.

**Fix.** It waits for that memory, and repeats a share that was refused (`sql/src/run/room.rs`). Shares are sized by the broker's memory. A wait ends
after three minutes, so that statements cannot wait for each other for ever.

**Test.** The script of this name.

**Cost.** Not measured.
