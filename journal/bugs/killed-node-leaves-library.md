# Each killed node left 14 MiB in the temporary folder

Status: fixed.

**Found by** an independent tester of the Kafka protocol.

**How it showed.** An hour of fault tests left 24 GB of files named `librocksdbjni*.so`.

**Cause.** RocksDB, Snappy and LZ4 unpack their native code under a new name in each process, and delete it only at a clean exit.

**Fix.** `UnpackedLibraries` deletes each file as soon as it has been loaded. It finds them in `/proc/self/maps`, so it acts only on Linux. A process that is killed in the moment between unpacking and loading still leaves its file.

**Cost.** None.

**Test.** `UnpackedLibraryTest`. It failed before the fix and passes with it. The tester's script no longer shows the bug, with or without its trigger.
