# No longer running beside older builds

## The problem

About a thousand lines existed only so that a rolling upgrade from 5ad369d kept late requests harmless: `FirstLevelNews`, `FirstLevelSubjects`, `UpgradeHold`, five kinds of message, a second way to recognise a store member, and their tests.
They lay on the path of every commit and deletion, which the redesign of moves changes. Deleting them makes a mix with such nodes unsafe, so a mix has to be prevented and not only advised against.

## The options

| option | why not |
| --- | --- |
| Change the peer format. | dd0c27e speaks the same one as 5ad369d, and a rolling upgrade from it must work. |
| Have a new lease holder raise the table to level 6, so that the existing checks end every older process. All comparisons with the levels 1 to 5 could then go. | The raise can't be undone, and level 3 changes which records are kept, so it needs the operator's consent. The simulations also test the readers of old data by writing at old levels. |
| Have a node refuse to start while the table lists a live older node. | After a full stop the table lists all of them as live. |
| **Decide it at admission.** | It was chosen. |

## What was built

A lease holder admits no node that can't read level 6. It admits no other node either, until each live older member has been evicted or has a successor that asks to join.
While the table lists such a member, a node wraps its request in a new kind of message, which older lease holders drop. If an older lease holder later admits an older node, the newer nodes exit when they see that commit.
That last step leaves the time that gossip takes, and needs an operator who starts old binaries beside new ones before raising the level.

`OlderBuildsTest` plays the admissions, and `DataFolderIT` the full stop from every frozen folder.

## What stayed

`UnrecordedZones` looked like code for old programs, but serves a cluster of this version that is raised past level 2 while it runs. The writers of the lower levels stay for the same reason.
