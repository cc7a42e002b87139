# Bugs, and what found them

## Segments

- **Release builds rejected every JSON event**, through a miscompilation in rustc 1.95. Found by the first timing run; see
  [segment-format.md](segment-format.md#what-went-wrong).
- **Half a surrogate pair in an ignored field rejected its event.** Found by the differential test against serde_json.
- **Asking for a constant column's zone bounds panicked.** Found by the generated scans.
