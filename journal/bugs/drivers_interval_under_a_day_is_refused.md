# An interval of under a day was refused

**How it showed.** The parameter `01:30:00` failed, where its literal worked.

**Found by** the independent search for bugs at 92073b48.

**Cause.** It was rewritten with a leading space.

**Fix.** That is trimmed.

**Test.** The script of this name, and `drivers_parameters_agree_with_postgresql`.

**Cost.** Not measured.
