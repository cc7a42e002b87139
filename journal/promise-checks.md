# Checks of the promises

[The list](../testing/bugs/PROMISES.md) is checked on running nodes, from the documents and without sight of the implementation.
