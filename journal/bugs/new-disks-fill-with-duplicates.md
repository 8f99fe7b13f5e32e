# Nodes that were added to a full cluster filled with copies whose originals were never freed

Status: fixed.

**Found by** independent testing.

**How it showed.** Doubling the space made room for 20 MiB.

**Cause.** A file is freed when all of its ledgers have moved. Each ledger spanned the whole disk, so the taker filled before the first file was empty.

**Fix.** A file's moves begin only if they take at most half of the taker's room. Files and ledgers also end at a 32nd of the disk, so that there are moves which fit.

**Test.** `DiskShedderTest`.

**Cost.** Disks under about 400 GB get more ledgers and checkpoints, and those under 8 GiB have no full files to reuse. Large ledgers from before stay where they are.

## With faults

In two of three runs with kills, three full disks of 400 MiB and three new ones still ended at 170 to 245 MiB each, and the status never became healthy.

`GrowthSimulationTest` plays that, and demands that no disk stays nearly full. It failed for 12 seeds of 30. The disks held up to 395 MiB of about 290 that were written, and in other seeds one had 83 MiB beside five with under 50.

| cause | fix |
| --- | --- |
| Copies that repair had made again elsewhere, and those of a move that a kill interrupted, were deleted only by a giver with an order. | A disk that is filling deletes them by itself (`SurplusCopies`), with the same proof as after a move. |
| A file was freed only if all its ledgers could go to one taker. After repairs, nearly every file has a ledger that the taker holds already. | A nearly full disk moves those that can go, and stores the rest of the file again once an eighth is unused. |
| No disk took anything once it had four fifths of its share, surplus included. | A nearly full disk may give to any that isn't, up to half of what would make that one nearly full too. |

**A wrong step.** Packing first wrote all files' remains into one. In one seed of 100 that file was the whole disk, so no move could make an eighth of it unused. Each packed file now ends at once, and 130 seeds passed.

One real run with kills had no verdict, with two disks still nearly full, and its logs are gone. Its faults were played twice more, and both runs were healthy within a minute of the last. 200 further seeds passed too.
The records there take nearly all that six disks hold without a warning, so a disk can be nearly full for a while after each repair.

**Cost.** Packing copies up to seven bytes for each that it frees, and doesn't keep to repair's pace. As after a move, the new file stays for a reclaim age. A returning disk that is filling no longer keeps a fourth copy.
