# A store of five on uneven slow links kept losing its new leader

Status: fixed.

Found by a developer while fixing [a related bug](full-store-never-elects.md). With 49 MiB and followers' links of 1,000, 15, 3 and 3 Mbit/s, two full restarts had a lasting leader only after
142 and 156 s. A third had none after 280 s.

**The cause.** A follower that has saved its leader's tree leaves after 2 s of silence, and ZooKeeper sends it nothing until a quorum has the tree. It couldn't come back while the others were receiving,
since they don't answer its poll then. The leader still counted it, so the quorum fell apart soon after it had formed, and the next attempt had only 10 s again.

**The fix.** The leader pings its followers while it waits for that quorum (`PatientLeader`).

**The cost.** None. A follower stays with a leader that gets no quorum until that leader gives up, as one that is still receiving always did.

**The test.** `UnevenFollowersTest` fails without the fix.

**What was run.** Five processes in network namespaces with those links. Two full restarts each had a lasting leader after 66 s, which is what even links of 15 Mbit/s took.
