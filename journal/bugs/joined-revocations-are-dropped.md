# A list of revocations in a joined file could be passed over

Status: fixed.

**Found by** joining two authorities' lists as people do, in 15 ways.

**How it showed.** A revoked certificate was still accepted, and nothing was logged. The file had two lists, and either the second was indented or in UTF-16, or the first was in DER and the second in PEM.
Three other forms were refused with a message that named no cause: a byte order mark before the second list, no line break before it, and a certificate between them.

**Cause.** Java's reader skips whatever it doesn't take for the start of a block. Earlier trials had changed whole files, and never one part of a file.

**Fix.** `Pem` finds every block of a kind, and refuses a file with an unfinished block or with binary parts. Certificates are read by it too, since a damaged one was dropped from a chain in the same way. A file in DER is read to its end.

**Test.** `CredentialsIT.noListOfRevocationsIsPassedOver_howeverTheyWereJoined`.
