# LOOKUP reordered the rows above a window or a union

**How it showed.** With a `LIMIT`, other rows were returned.

**Found by** the independent search for bugs at 92073b48.

**Cause.** It restored the order only if it found a sort through four listed kinds of operator.

**Fix.** `is_ordered` in `sql/src/optimizer/order.rs` lists the operators that end an order instead. `LOOKUP` and `UNPIVOT` share it.

**Test.** The script of this name.

**Cost.** Such queries number and sort their rows. Not measured.
