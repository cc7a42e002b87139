# `s = ANY('{a,b}'::text::text[])` matches no row, though it does without the first cast.
#
# Promise: docs/reference/arrays-and-json.md, `'{a,b}'` is an array "with a cast such as `::text[]`"; README, never silently wrong.
# Cause: under the first cast the string was no literal any more, and so counted as an array of one.
# Right: the answers without the first cast.

- include: _shop
- control:
    SELECT COUNT(*) FROM users WHERE country = ANY('{DE,FR}'::text[]): [[3]]
  right:
    SELECT COUNT(*) FROM users WHERE country = ANY('{DE,FR}'::text::text[]): [[3]]
    SELECT COUNT(*) FROM users WHERE country = ANY(CAST(CAST('{DE,FR}' AS VARCHAR) AS VARCHAR ARRAY)): [[3]]
    SELECT COUNT(*) FROM users WHERE country = ANY(('{DE,FR}'::varchar::text)::text[]): [[3]]
    SELECT COUNT(*) FROM users WHERE country = ANY(('{DE,FR}')::text[]): [[3]]
    SELECT COUNT(*) FROM users WHERE id <> ALL('{1,2}'::text::bigint[]): [[2]]
- for: {countries count: {"{DE,FR}": 3, US: 1}}
  with: {parameters: [<countries>]}
  right:
    SELECT COUNT(*) FROM users WHERE country = ANY(?::text::text[]): [[<count>]]
