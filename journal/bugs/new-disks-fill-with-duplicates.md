# Nodes that were added to a full cluster filled with copies whose originals were never freed

Status: fixed.

**Found by** independent testing.

**How it showed.** Doubling the space made room for 20 MiB.

**Cause.** A file is freed when all of its ledgers have moved. Each ledger spanned the whole disk, so the taker filled before the first file was empty.

**Fix.** A file's moves begin only if they take at most half of the taker's room. Files and ledgers also end at a 32nd of the disk, so that there are moves which fit.

**Test.** `DiskShedderTest`.

**Cost.** Disks under about 400 GB get more ledgers and checkpoints, and those under 8 GiB have no full files to reuse. Large ledgers from before stay where they are.

**What is left.** In two of three runs with kills, three full disks of 400 MiB and three new ones ended at 170 to 245 MiB each, so the status still called two or three nearly full. That seems more than was written, perhaps because of files whose ledgers had moved only in part. The cause wasn't found.
