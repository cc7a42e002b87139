# Two tables that many cases include. Both have a column `id`, as most tables do.
# Users 1 and 2 have one order each, user 3 has three, and user 4 none.

- create: users
  columns: {id: long, country: string}
  rows:
    - {__time: 1700000000001, id: 1, country: DE}
    - {__time: 1700000000002, id: 2, country: DE}
    - {__time: 1700000000003, id: 3, country: US}
    - {__time: 1700000000004, id: 4, country: FR}
- create: orders
  columns: {id: long, user_id: long, cost: long}
  rows:
    - {__time: 1700003600000, id: 1, user_id: 3, cost: 10}
    - {__time: 1700007200000, id: 2, user_id: 3, cost: 20}
    - {__time: 1700010800000, id: 3, user_id: 1, cost: 30}
    - {__time: 1700014400000, id: 4, user_id: 3, cost: 40}
    - {__time: 1700018000000, id: 5, user_id: 2, cost: 50}
