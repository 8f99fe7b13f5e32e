# A topic with a comma in its name couldn't be copied to a second site

Status: fixed.

**Found by** independent testing of 3aceeb6.

**How it showed.** One such topic kept MirrorMaker's only task from starting, so no topic was copied. A first fix excluded such topics, which left them without a copy.

**Cause.** MirrorMaker hands its task the partitions as a list with commas, and has no way to escape one. Kafka allows no such names.

| option | verdict |
| --- | --- |
| Refuse new names with commas. | It breaks programs that make such names, and leaves the topics that exist uncopied. |
| A replication policy, or another plug-in. | A policy names only the copy. The list has the original's name, and is split before any plug-in sees it. |
| Show MirrorMaker such topics under other names, at both ends. | Every request that names a topic would need it, in nodes and gateways, and the other names could collide with real ones or leave a token's prefixes. |
| **A command that copies just these topics.** | Chosen. It needs nothing new in the servers, and also covers the other names that MirrorMaker passes over or changes. |

**Fix.** `cleave mirror copy` (`TopicCopier`). Its notes are a group's offsets at the second site, each with its original's id, so a topic that is made anew at either end is copied from its start.
Notes in MirrorMaker's own topic would have outlived both, as [MirrorMaker's do](mirror-check-trusts-old-notes.md). `cleave mirror check` reads them.

**Cost.** It is one more program to keep running, and the copies lag by its interval. Nothing stops two runs at once, which would store records twice.

**Tests.** `SecondSiteIT`, whose check that the topic is copied used to be marked as expected to fail, and `MirrorCommandsIT`.
