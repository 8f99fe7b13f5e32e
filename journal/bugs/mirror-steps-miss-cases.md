# The steps for a migration and a second site still lost or skipped records

Status: fixed.

**Found by** independent testing of af9bb1b, which followed both pages and needed no fault.

| how it showed | cause | fix |
| --- | --- | --- |
| A compacted topic's copy expired, and the check had passed. | A refused creation left a topic with default settings. | The check compares what the two topics keep. |
| A group skipped 290 records of a topic that was made anew, and another lost its rewind. | MirrorMaker never lowers an offset. | `cleave mirror offsets` finds the copy of each first unread record, and notes a lowered offset for the failover. |
| A group skipped records in a topic without its commit. | Its topics were known only by its commits. | Its members' assignments count too, and the page has the command run while they are there. |
| MirrorMaker undid a moved topic's settings and a rewind. | The page never stopped it. | It does. |
| Aborted records became ordinary ones, a deleted topic came back, and Connect's groups weren't copied. | These are MirrorMaker's defaults. | The pages change them. |
| A topic named `heartbeats` was left behind in silence. | MirrorMaker renames it, and the check took it for MirrorMaker's. | The pages turn heartbeats off, and the check then names it. |
| The check passed with 4 of 104 records. | A later record had the first one's key and value. | It compares timestamps too. |
| The check failed on a whole copy. | Kafka still had a record that had expired at the copy. | It excuses that, if the copy has nothing older. |

Turning MirrorMaker's copying of offsets off, and leaving all of it to the command, would have been simpler. But a site whose operator doesn't run the command would then have no offsets at all.

**Tests.** `SecondSiteIT` covers the settings and the rewind, and `MigrationIT` the page's steps. `MirrorCommandsIT` covers the topic that was made anew, the topic without a commit, `heartbeats`, and both mistakes of the check.
