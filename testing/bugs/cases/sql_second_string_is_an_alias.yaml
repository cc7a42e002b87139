# A string that is continued on the next line loses its second part, which is taken for an alias.
#
# Promise: Q9 of PROMISES.md. In Druid and in PostgreSQL two strings with a line break between them are one.
# Cause: the parser takes any string after a select item for its alias.
# Right: the whole string, or a refusal.

- include: _shop
- control:
    "SELECT 'Ab' ||\n'c' AS 'name'": [[Abc]]
  right_or_refused:
    "SELECT 'Ab'\n'c'": [[Abc]]
    "SELECT E'Ab' -- more\n'c'": [[Abc]]
    "SELECT country = 'D'\n'E' FROM users WHERE id = 1": [[true]]
