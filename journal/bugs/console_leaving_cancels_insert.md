# Leaving the page cancelled an INSERT without a word

**How it showed.** After a reload or another page, it looked as if it had succeeded.

**Found by** an independent test of the console at 92073b48.

**Cause.** The statement belonged to the page's component.

**Fix.** It belongs to the tab. A reload asks first, and then says that the outcome is unknown. Running the text again repeats its key.

**Test.** "a statement goes on behind another page, and after a reload it is in doubt until it is run again" in
`console/test/console.test.js`.

**Cost.** Not measured.
