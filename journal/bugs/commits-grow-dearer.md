# One connection's commits for many topics grew dearer

Status: fixed.

**Found by** a review that restored a deleted check, in the simulator.

**How it showed.** A client that was no member committed for 70,000 topics, one at a time. Each commit allocated 0.34 MB on the node's thread early on, and 1.6 MB at the end. All were answered rightly.

**Cause.** The group's record of changes keeps one set of subjects for each connection, with up to 32,768 keys. Each commit copied and sorted the whole set.

**Fix.** A union of `Subjects` shares the set that it grew from, as a few sorted runs that each have over twice the length of the next.

**Cost.** Looking for a key takes a binary search in each run. The stored bytes are the same.

**Tests.** `CommitFloodTest`, which failed before, and `SubjectsTest`.
