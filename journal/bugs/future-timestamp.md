# One record stamped in the wrong unit spoilt every search by time

Status: fixed.

**Found by** independent testing of 5ad369d.

**How it showed.** After a record stamped in microseconds, every search for a later time gave that record's offset.

**Cause.** Nothing checked timestamps. The answers were true of what was stored.

**Fix.** From format level 6 on, topics have Kafka's `message.timestamp.after.max.ms`, and a batch beyond it gets `INVALID_TIMESTAMP`.

**Why the default is a hundred years, and not Kafka's hour.** Cleave promises that a wrong clock stops no append. With an hour, one owner whose clock is behind would refuse every producer with a final error.
A time in microseconds is 50,000 years ahead, while a clock that has lost the date is under 60 years behind. A topic that would sooner trust the clocks can have the hour.

**A hole in the first version.** Independent testing noticed that one such record, stored earlier, would stop MirrorMaker's copying. Its batches are now exempt.

**Cost.** A program that keeps other numbers in its timestamps must raise the setting.

**A nearer wrong time** was listed as a wrong answer, and isn't one. Kafka defines the answer as the first record at or after the time, and a reader that starts there misses nothing.
We compared 202 searches with that definition, in a partition with records stamped too early, too late and ten years ahead, and all agreed. Passing over such a record would be the wrong answer.

**Tests.** `FutureTimestampTest`, and `SearchByTimeTest.everySearchGivesTheFirstRecordAtOrAfterItsTime…`.
