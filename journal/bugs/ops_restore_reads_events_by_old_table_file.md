# A restore read events by the backup's table file

**How it showed.** A column that was added since the backup stayed empty, and repeats counted twice.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The guide started all nodes before the present table files could be applied.

**Fix.** The guide has the operator save the table files, start all but the ingesters, apply the files, and then start the ingesters.

**Test.** The script of this name, which follows those steps.

**Cost.** Two more steps. Not measured.
