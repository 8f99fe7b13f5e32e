# A token file with a second line was printed in a stack trace

Status: fixed.

**Found by** independent testing.

**How it showed.** `cleave status` ended with the JDK's complaint about a header, which quoted the whole file.

**Cause.** Only the commands' Kafka side checked what the file held.

**Fix.** `Credentials.read` checks it for every caller. Two more leaks were found by reading: a token given in the place of its file's name, and a token's file given as a configuration. Those complaints now hide whatever looks like a token.

**Test.** `CredentialsTest` and `ConfigTest`.
