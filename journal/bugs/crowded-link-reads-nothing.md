# Many consumers on a slow link got nothing

Status: fixed.

**Found by** independent testing, on real processes.

**How it showed.** 150 consumers shared 200 Mbit/s. In 60 s the link carried 1,500 MB, they got 216 MB of records, and the node closed 1,593 connections.

**Cause.** Only a whole response counted as progress, and it had 2 s to leave while others waited for memory.

**Fix.** Once a second, a connection with unsent responses looks at how much its socket has taken. Its next fetches bring only what it has lately taken in a second, so slow readers hold little of the memory.

**Test.** `SlowReaderTest`.

**Cost.** A reader that once took over a second for a response gets smaller ones, which double with each that it takes quickly.

**Wrong guesses.** Counting the slices of 256 KiB looked enough. But a slow reader needs longer than 2 s for one, and the kernel tells of room only when a third of a socket's buffer is free.
