# Compression

Strings were stored as they are, and each block was packed at the width of its range. The encodings that replace that are in
[docs/segment-format.md](../docs/segment-format.md).
