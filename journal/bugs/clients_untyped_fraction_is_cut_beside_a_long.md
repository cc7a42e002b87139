# A fraction without a type was cut beside a long

**How it showed.** `SUM(cents * CASE WHEN reduced THEN $1 ELSE $2 END)` of 0.25 and 0.5 was 0, and so it was with those numbers in quotes.

**Found by** an independent test of the drivers.

**Cause.** Only a parameter or a literal that was the operand itself kept its fraction. Any other was read as a string column is.

**Fix.** Parameters get [the type that their value meets](drivers_greatest_of_parameters_is_text_from_afar.md). A choice among numbers in quotes is a double if one has a fraction.
Refusing such a fraction in a subquery's column was tried and taken back: that is a column of strings, which is documented to lose it.

**Test.** The script of this name.

**Cost.** Such a choice is a double even in the rows in which it is whole.
