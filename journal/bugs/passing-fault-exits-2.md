# A passing fault at a start exited with 2, so the process was never started again

Status: fixed.

Found by an independent tester of the operator's tools. A node restarted while its machine's address was away for some seconds, and the shipped unit
doesn't restart after 2.

**The cause.** Every failure to listen, to look the host up or to use the folder counted as a wrong configuration.

**The fix.** Those exit with 1, with the same message.

**The cost.** A wrong port or host is now tried again every second.

**The test.** `ServerIT.aPortThatIsTakenForNow…`.

**What was run.** The tester's script passes, with and without its control.
