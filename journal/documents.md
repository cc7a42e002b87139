# Documents by task

## The problem

The documents had grown to about forty pages in one folder, each written along with a feature. Nothing told a new user where to
start, the README ended in a table of thirty links, and four pages of figures mixed current results with old ones. Whole paragraphs
were packed into table cells, in words that the project had made up. Nothing checked a link or ran a command: when links were first
checked, several already led nowhere.

## What we chose

- **Four kinds of page:** a tutorial, guides by task, reference and concepts. Most pages kept their file names, because error
  messages and comments name them.
- **One page of current figures.** The four earlier pages moved whole to [measurements/](measurements/comparisons.md), so no run was lost.
- **The site is built from a copy of the whole repository.** mdBook normally takes one folder, but our pages link to the journal, to
  examples and to source files, and there is no public address to send those links to. The copy takes a second, and the same
  relative links then work in a checkout and in the site. The journal is left out of the search, because it describes the past.
- **The table of contents is `docs/README.md`.** `scripts/build-docs` derives mdBook's `SUMMARY.md` from it, so the list exists
  once, and fails if a page is missing from it.
- **lychee checks links and anchors,** in the Markdown and in the built site. It comes from PyPI as a binary. Links to other sites
  are not checked, so that the tests need no network for it.
- **The tutorial is its own test.** `scripts/check-tutorial` runs its blocks against a real cluster, and compares their output with
  the page. With one digit of an expected sum changed, it fails.

We built no alternative to any of these. On 32 cores, the first `scripts/build-docs` took 33 s, nearly all of it to compile mdBook
without optimisation. The tutorial takes about 5 s.

## What is not checked

Only the tutorial's commands are run. After the rewrite we checked that the numbers and code spans of the old pages were still in
the new ones, and that every flag was in the help of the binary, but only once. Tests keep the settings, the OpenAPI description,
the alerts and the Grafana dashboard true. The numbers in `scripts/draw-charts` are copied from the measurements.

## Cutting them by more than half

Each fix had added a sentence, and the pages had reached 95,000 words. The changelog alone had 8,100, and listed bugs. The steps of a
restore stood among the proofs of why a wrong copy is refused. We rewrote every page, with one test for each sentence: does a user
act on it?

- Steps, limits and the meaning of SQL stayed. Thresholds and mechanisms that only explain the code went to their pages here.
- Messages that need an operator went into one runbook. The pages that error messages name link to it in their first lines.
- The first draft had 35,000 words, and had cut too much: it had lost SQL's rules for conversions and dates, which decide
  answers and which tests cite. Those went back in.
- Merging pages would have saved few words, and over a hundred comments and messages name them, so all kept their paths.
