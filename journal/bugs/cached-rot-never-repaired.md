# Rot under a small entry in the page cache was noticed, but not repaired

Status: fixed.

**Found by** independent testing.

**How it showed.** The ledger stayed short of a copy for as long as the kernel kept that page.

**Cause.** Repair asks its target for each entry first, and that read came from the cache. The scrub read from there too.

**Fix.** A file in which damage has been found is read past the cache from then on, and the scrub checks each small entry on the device.

**Test.** `FileCheckerTest.damageThatOnlyTheDiskHas…`.

**Cost.** The scrub reads each small entry twice.
