# A converted transform rounded long ids

**How it showed.** An id of 19 digits became another.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Its undeclared input was a double.

**Fix.** A field that is only copied is read as text. Any other long that is computed from a guessed double rejects an event whose input is
beyond 53 bits. Guessing a long was turned down, since it rejects every fraction.

**Test.** The script of this name.

**Cost.** Not measured.
