# A cursor outlived its user

**How it showed.** `FETCH` gave rows after the user had been dropped, or its rights narrowed.

**Found by** the search for bugs at 665e1bf.

**Cause.** Stored rows were sent without another look at the user.

**Fix.** A result keeps the tag of the rights that it was read with. Each later `FETCH`, `MOVE` or `Execute` compares it with the
catalog's head, and each batch that is sent, also by `COPY`, with the broker's newest version.

**Test.** The script, and `a_cursor_ends_when_its_users_rights_change`.

**Cost.** Each fetch reads the catalog's head, as a query does, and so fails while the catalog is out of reach. Not measured.
