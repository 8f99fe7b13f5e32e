# A file that a node couldn't even look at still counted as a whole copy

Status: fixed.

Found by an independent tester of the core, with a library that answers for one finished file as ext4 does for a damaged inode. The status stayed 0, nothing was repaired, later files were no longer checked, and nothing expired.

**The cause.** Only a file that didn't exist counted as missing. Any other error from the file system ended the round of checks, and was logged.

**The fix.** Such a file counts as missing, so its entries are reported and repaired, and the checks and the sweep go on. If it can be read again, its entries count again.

**The cost.** A passing error makes the status 10 until the entries have been found sound. The file isn't deleted while it can't be looked at.

**The test.** `FileCheckerTest.aFileThatCannotBeLookedAt…` fails without the fix.

**What was run.** The tester's script, once. The loss was reported and repaired.
