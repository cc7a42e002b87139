# Categories in several row groups were called damaged

**How it showed.** A sound file of pandas was refused.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The footer's keys of 8 bits do not suffice for a batch that spans row groups.

**Fix.** Dictionaries are read with keys of 32 bits, at any depth.

**Test.** The script of this name.

**Cost.** Not measured.
