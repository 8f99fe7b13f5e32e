# On BookKeeper, readers behind a slow link flooded it with repeats

Status: fixed.

**Found by** independent testing, on real processes.

**How it showed.** Ten consumers needed 150 MB of log over 100 Mbit/s. After 60 s the link had carried 750 MB, they still lacked records, and they had got about 50 storage errors.

**Cause.** 64 entries were on order whatever their size. BookKeeper's client asked another bookie after 100 ms and gave up after 2 s, both counted from the request.

**Fix.** `CopyReads` asks single bookies, each within a window of what it has lately delivered, and asks another only when an answer is twice as late as recent ones.

**Test.** `CopyReadsTest`.

**Cost.** The client's own choice of bookie, as by rack, no longer applies to reads. The client still drops an answer after 2 s, so a link must carry one entry from each of a ledger's bookies in that time. With entries of 1 MB that is 12 Mbit/s.

**Wrong guesses.** A window alone isn't enough. One entry of 1 MB takes over 100 ms on links under 80 Mbit/s, and the client's delay is fixed when it is built. Raising its timeout to 10 s was tried too, but a recovery beside a silent bookie waits for that timeout, and `BookKeeperLogsTest` failed.
