# The status was healthy for a second after a store member had exited

Status: fixed.

An independent tester of the operator's tools saw it in 5 of 8 stops. A rolling restart that waits for a healthy status could have gone on to a second member.

**Cause.** The status showed the last answers of a poll that runs once a second.

**Fix.** A status that would be healthy first asks every member again, and waits up to 2 s for the answers. Likewise a standby coordinator whose process
is known to have gone is missed at once, and not after 3 s.

**Cost.** A healthy status takes one connection to each member. The metrics still go by the poll.

**Test.** `MemberMonitorTest.aMemberThatHasJustStoppedIsMissedByWhoeverAsksAfresh`. The tester's script passes, also as a control.
