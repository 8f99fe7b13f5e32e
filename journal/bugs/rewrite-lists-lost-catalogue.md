# A rewrite after a loss could make a kept topic unreadable

Status: fixed.

**Found by** `LossSimulationTest`, in one of 500 further seeds.

**How it showed.** Reads and rewrites of a long-lived topic failed for good, saying that its archive pointed at a wrong record.

**Cause.** A long rewrite publishes as it goes, and lists the segments that it hasn't come to. A lost part of the old catalogue was listed among those, at a level where no reader accepts it. If the rewrite then failed, that catalogue stayed.

**Fix.** Nothing is published while such a part lies ahead. It costs only progress, if that rewrite is interrupted.

**Test.** `LostRecordsTest.aRewriteThatFailsHalfWay…`.
