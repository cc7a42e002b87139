# The quoted `"log"` was not `LOG`

**How it showed.** `"log"(10, 1000)` was 2.9999999999999996. A summary of that text, once no table file declared it, answered `LOG(10, x)` so too.

**Found by** a review of how earlier summaries are found.

**Cause.** A quoted name escaped the rewriting of `LOG`, and so compiled as `LOG` did in 0.3.0. Its summary was taken for one of that release.

**Fix.** Both names compile alike. So only an earlier release can have stored the earlier function, and there both texts meant it.

**Test.** The script.

**Cost.** None.
