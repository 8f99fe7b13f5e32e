# `cleave topic consume` failed halfway under its token's read rate

Status: fixed.

**Found by** independent testing, on real processes.

**How it showed.** With `--read-rate 500KB` it printed half of 21 MB at once, and then exited with 4.

**Cause.** Nodes filled responses without regard to the rate, so one round earned a pause of over 20 s. The command took 10 s without a record for a failure.

**Fix.** A fetch brings a second of the token's rate at most, but always 64 KiB or one batch. Since one batch can still earn a long pause, the command leaves announced pauses out of its timeout.

**Test.** `FetchSizeTest.aResponseHasASecondOfItsTokensReadRateAtMost`.

**Cost.** A token with a read rate under 2 MB/s makes more and smaller fetches.
