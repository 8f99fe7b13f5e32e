# An unlisted family's members weren't copied to a second site

Status: fixed.

**Found by** independent testing of 3aceeb6.

**Cause.** MirrorMaker and `cleave mirror copy` found topics in Kafka's list of all topics, which leaves these out.

| option | verdict |
| --- | --- |
| List the members for MirrorMaker. | It names every partition in its task's settings and fetches them all, so that only moves the failure. |
| Copy the family's feed, and divide that into members again. | A feed has no settings, partitions or empty members, and stores every record once more. |
| **Have the command page through the members.** | Chosen. It needs nothing new in the servers. |

**Fix.** `cleave mirror copy` and `cleave mirror check` take a page of names at a time, and work on 500 topics at once. A portion that fails is gone through topic by topic.

- The pages are asked for over Kafka's own network client (`NamePages`), which takes MirrorMaker's settings for security and can use a gateway. Cleave's client does neither.
- One group had room for 9,000 notes, so they are spread over 1,024 by the first bits of the name's hash. Pages come in that order, so a portion of a large family touches few groups.
- The first version ran out of 128 MiB at under 30,000 members, since Kafka's consumer keeps metrics for every topic that it has read. It is now replaced after 2,000 partitions.
- The members would make the second site's list too long, so the command refuses until the family is unlisted there too. The copies of its carriers and feed are then unlisted, so the command also keeps their settings and partitions.
- The check keeps only the topics that aren't whole yet, and waits for up to 100,000 of them together. Had it waited for each portion, each would have cost a whole run of the copying.
- `cleave mirror offsets` puts a group behind the copy of the last record that it has read. The copy's end would have been simpler for a group that has read everything, but skips what writers have already stored at the second site.

**Cost.** Every run visits every member, whether or not it has news. With 30,000 members, security and gateways, on a crowded machine and with a heap of 128 MiB, the first run took about 120 s and one without news 90 s.
A million members would so lag by most of an hour. Nothing larger was run. The second site keeps a note for each partition. A group reads a topic with `LogAppendTime` from its start.

**Tests.** `MirrorCommandsIT.anUnlistedFamilyIsCopied…`, whose forerunner was marked as expected to fail, and `SecondSiteIT`, whose family with a carrier and a feed is unlisted.
