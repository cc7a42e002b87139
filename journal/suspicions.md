# Suspicions, and what came of them

What was admitted or suspected without a script, and turned out to be no bug, or could not be shown. Those that showed are in [bugs](bugs).

