# A restore ended a feed that was newer than the backup

Status: fixed.

**Found by** independent testing.

**How it showed.** The feed's topic survived and got nothing more, and deletions didn't wait for it.

**Cause.** `LostSettings` didn't carry the families into the new epoch.

**Fix.** It carries them as it does the tokens, and raises the format level if they need that.

**Test.** `LostSettingsTest.aFeedAndACarrierThatAreNewerThanTheBackupStay`.

**Cost.** A process also saves `last-settings` when a family changes.
