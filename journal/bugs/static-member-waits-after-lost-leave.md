# A static member that closes during a failover can't come back for a session

Status: open.

**Found by** independent testing, once, on 730f4694e: `consumers seed=2` in [the patch](../patches/independent-checks.patch).

**How it showed.** A Java consumer with `group.protocol=consumer` and a `group.instance.id` was closed about a second after two of four nodes had been killed. Its next five processes, over 58 s and further faults,
each ended with `UnreleasedInstanceIdException`. Its two partitions went to other members after 73 s. No record was lost or skipped.

**Cause.** It isn't proved. Probably its leave reached no coordinator, since the client sends that once and had closed after 1.4 s. The id then stays taken until the session ends, and a failover renews the session.
Kafka's protocol refuses a new process after a lost leave too, so the script may ask for more than can be given.

**Test.** There is none in the build, since it was found after the round's last fixes.
