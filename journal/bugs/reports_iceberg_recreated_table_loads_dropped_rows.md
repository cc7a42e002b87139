# A dropped Iceberg table's rows were loaded

**How it showed.** Its metadata had the highest number in the folder.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Only a repeated number gave it away.

**Fix.** The first file of each run of numbers is read too. If one is newer and has another UUID, the load asks for the metadata file.

**Test.** The script of this name.

**Cost.** Two more reads of metadata for each load.
