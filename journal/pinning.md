# Pinning a version without the catalog

`testing/models/pin.pml` has the rules, and `scripts/measure-faults` measures what faults cost.
