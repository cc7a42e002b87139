# The console does nothing twice

A trial in Chromium found five ways to insert rows twice or to destroy something with one gesture. Each got a rule for its whole kind.

| What happened | The narrow fix, and why not | The rule |
|---|---|---|
| After a reload that was confirmed slowly, a committed `INSERT` was forgotten, since its reply came behind the browser's question | Keeping its key for some seconds only moves the limit | After that question, only a key or a click shows that the user has seen the reply |
| A statement in doubt ran again once its text was edited, or after another statement | A key for each text still fails for an added comment | No other statement runs until that one is sent again or forgotten |
| A held Ctrl+Enter outlasted the guard of one second | A longer guard would refuse a deliberate repeat | A key's own repeats do nothing |
| A double click hit the confirmation of *Discard*, or the next row's *Cancel* | Moving those two buttons leaves the next such pair | No button but a pager's takes the second click of a double click |

*Tuning* averaged scans without a cost as zeros. It now lists them first, as not measured. The cause remains: a scan that outgrows one node is logged when its first attempt ends, and the stages that then answer it log no cost.

*Cluster* shows when the leading coordinator last saw each node come back. A new leader knows of no earlier restart, and there is no list of events.
