# Cleave's client and gateways gave up large requests on a slow link

Status: fixed.

**Found by** the developers.

**How it showed.** It was read in the code, while looking for the mistake of [slow senders](slow-senders-store-nothing.md) elsewhere.

**Cause.** A node says nothing until it has a whole request, and the client closed a connection after 4.8 s of silence. So a request of 1 MB could never arrive at under 220 KB/s.

**Fix.** A large request isn't given up while its socket takes bytes. What lies in the kernel's buffer leaves unseen, so each that is given up doubles the time for the next, up to 16 times (`Uploads`).

**Test.** `UploadsTest`.

**Cost.** After such a link, a half-open connection with a large request is replaced later. The search for a new ring begins as early as before.
