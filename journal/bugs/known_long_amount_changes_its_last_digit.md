# Long amounts changed their last digit

**How it showed.** 89418634543489.12 and .13 became one.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Any correct rounding of a double passed for that double.

**Fix.** A number with up to six places must come back as it was written, in inference and in the `json` columns of loads and streams. More
places are taken for a printed double, such as 9.300000000000001.

**Test.** The script of this name.

**Cost.** Not measured.
