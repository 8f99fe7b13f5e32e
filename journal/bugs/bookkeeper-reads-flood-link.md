# On BookKeeper, readers behind a slow link flooded it with repeats

Status: fixed.

**Found by** independent testing, on real processes.

**How it showed.** Ten consumers needed 150 MB of log over 100 Mbit/s. After 60 s the link had carried 750 MB, they still lacked records, and they had got about 50 storage errors.

**Cause.** 64 entries were on order whatever their size. BookKeeper's client asked another bookie after 100 ms and gave up after 2 s, both counted from the request.

**Fix.** `CopyReads` asks single bookies, each within a window of what it has lately delivered, and asks another only when an answer is twice as late as recent ones. The client now keeps waiting for an answer for 10 s.

**Test.** `CopyReadsTest`.

**Cost.** The client's own choice of bookie, as by rack, no longer applies to reads. A recovery that can't go on without a silent bookie fails after 10 s instead of 2 s, and is then tried again.

**Wrong guesses.** A window alone isn't enough. One entry of 1 MB takes over 100 ms on links under 80 Mbit/s, and the client's delay is fixed when it is built.
