# A new feed filled slow links with repeated offers

Status: fixed.

**Found by** independent testing of af9bb1b.

**How it showed.** On links of 100 Mbit/s, a feed that was declared over 100 MB had 54 to 62% of it after 90 s, while the idle nodes sent 4.1 GB.

**Cause and fix.** As for [slow answers](slow-answers-stop-carrier-and-feed.md), which also names the tests. With only the longer patience, one run took 59 s and 1.4 GB.
With the feed's longer memory and the changes for [full links](../full-links.md) as well, one took 24 s and 0.7 GB. Those two weren't measured apart.
