//! SQL on DataFusion, with scans pushed down.
