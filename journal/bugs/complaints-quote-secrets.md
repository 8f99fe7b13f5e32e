# A secret that is given in the wrong place can be repeated in the complaint

Status: fixed.

**Found by** independent testing of a fix.

**How it showed.** `--config ca.key` printed a line of the private key for 3 of 19 keys, and `--token TOKEN` and `--ca TOKEN` repeat the token.

**Cause.** Only complaints about token files and settings hide secrets, and only those that look like tokens.

**Fix.** Every complaint of the command hides tokens, and a file with a key is refused as a configuration before any line of it is quoted.

**Tests.** `CleaveTest` and `ConfigTest`.
