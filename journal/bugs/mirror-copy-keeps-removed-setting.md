# `cleave mirror copy` left a removed setting on the copy

Status: fixed.

**Found by** independent testing of the command, before it was released.

**How it showed.** A topic's `retention.ms` was removed after a first copy. The copy kept it, and deleted all 10 records that the source still had. The command succeeded, and `cleave mirror check` failed.

**Cause.** `TopicCopier` only set settings, and removed none.

**Fix.** It removes the copy's own settings that the original lacks.

**Test.** `MirrorCommandsIT.aSettingThatTheOriginalHasLost…`.

**Cost.** A setting that an operator gives only the copy is removed by the next run.
