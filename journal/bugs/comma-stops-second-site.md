# A topic with a comma in its name can't be copied to a second site

Status: partly fixed.

**Found by** independent testing of 3aceeb6.

**How it showed.** One such topic kept MirrorMaker's only task from starting, so no topic was copied.

**Cause.** MirrorMaker hands its task the partitions as a list with commas. Kafka allows no such names.

**Fix.** The page's settings exclude such topics, so all others are copied, and `cleave mirror check` names them as missing.

Known issue: such a topic itself isn't copied. Refusing new names with commas would close that, at the price of programs that use them.

**Tests.** `SecondSiteIT`, whose check that the topic is copied is marked as expected to fail.
