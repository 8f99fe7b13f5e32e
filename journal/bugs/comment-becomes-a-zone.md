# Files as people save them were misread

Status: fixed.

**Found by** independent testing of 3aceeb6.

**How it showed.** `node.zone=a  # added in May` made a fourth zone. A byte order mark had the configuration, tokens and certificates refused for reasons that looked false. A client's settings didn't work in a folder named `Jörg`.

**Cause.** Text values were never checked, and each file had its own reader.

**Fix.** `TextFile` reads them all, drops the mark and names a wrong encoding. `Config` refuses a comment, quotation marks or an invisible character in any value. Stripping the comment instead would have given a running node another folder or zone unasked. The settings for Java's clients are written in ASCII.

**Tests.** `ConfigTest` and `CredentialsTest`.
