# `--without-absent-owners` cost healthy owners' topics their records

Status: fixed.

**Found by** independent testing.

**How it showed.** One node was frozen, and other commits landed while the retention was shortened. Long-lived topics on the other nodes lost all 120 records.

**Cause.** Every commit ends the poll of the owners. Once the wait was waived, no new poll began, and no pledges were read as no need for the gate.

**Fix.** A waived change still polls at the present version, and gives owners half a second, during which later requests wait. If a live owner is silent even then, the gate is turned on.

**Cost.** Other requests can wait for half a second.

**Not chosen.** Always turning the gate on would stop all expiry while a partition is unserved, which is when operators need this option to free disks.

**Test.** `RetentionOrdersTest`.
