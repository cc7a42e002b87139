# FILTER or OVER after a function that wraps an aggregate is silently dropped, so ROUND(AVG(x), 2) FILTER (WHERE ...) averages all rows.
#
# Promise: README, "It is never silently wrong". PostgreSQL and standard SQL refuse these queries, and so does Baton for NVL ("is not an aggregate").
# docs/reference/sql.md says that "All aggregates take FILTER", and presents ESTIMATE(SUM(x)) and HLL_SKETCH_ESTIMATE(DS_HLL(x)) as aggregates.
# Cause: DataFusion does not look at the clauses of a scalar function. crates/sql/src/rewrite/mod.rs:387 checks them only for some macros, and
# crates/sql/src/rewrite/sketches.rs:115 replaces the whole call, with its clauses.
# Right: a refusal that says where the clause belongs, or the filtered value.

- include: _shop
- let: {own: FILTER (WHERE user_id = 1)} # One order, of 30.
- control:
    SELECT COALESCE(SUM(cost) <own>, 0) FROM orders: [[30]]
  right_or_refused:
    SELECT COALESCE(SUM(cost), 0) <own> FROM orders: [[30]]
    SELECT ROUND(AVG(id * cost), 2) <own> FROM orders: [[90.0]]
    SELECT ESTIMATE(SUM(cost)) <own> FROM orders: [[30]]
    SELECT HLL_SKETCH_ESTIMATE(DS_HLL(id)) <own> FROM orders: [[1.0]]
    SELECT ROUND(AVG(cost), 2) OVER () FROM orders: [[30.0], [30.0], [30.0], [30.0], [30.0]]
