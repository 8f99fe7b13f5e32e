# Members lost their records at the cluster's retention, whatever their carrier's

Status: fixed.

**Found by** independent testing, as a new user would try Cleave.

**How it showed.** A carrier was created with a `retention.ms` of 90 days. Its members had 7, and nothing said so.

**Cause.** A carrier creates its members without settings.

**Fix.** From format level 7 on, the table notes a carrier's retention and [members follow it](../family-settings.md), also those that exist.

**Test.** `FamilySettingsTest.membersKeepRecordsForAsLongAsTheirCarrierEverHas`.

**Cost.** Such members are kept topics, which take more memory and are rewritten.
