# Unfinished headers took a broker past its memory

**How it showed.** 12,000 connections without a token, each with 120 KB of headers, took a broker of 1 GiB far beyond that.

**Found by** the search for bugs at 665e1bf.

**Cause.** Any node took 30,000 connections with buffers of 128 KiB.

**Fix.** Both follow `--memory`: 8 connections for each MiB, of which one for each 4 MiB has the long buffer, and the others 16
KiB. [Later they were counted](connections_outside_memory_plan.md), and became fewer.

**Test.** The script.

**Cost.** On a node with many connections, headers over 16 KiB get 431, and large bodies are read in smaller pieces. Not measured.
