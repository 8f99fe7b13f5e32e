# Validating a compacted topic turned the gate on for good

Status: fixed.

**Found by** independent testing.

**How it showed.** One CreateTopics request with `validate_only` made expiry go in rounds.

**Cause.** An owner asked for the gate at every order about a missing topic, including a trial.

**Fix.** It asks only when it is about to create the topic. A real creation that only its quota then refuses still asks, since taking the quota's permit comes last.

**Test.** `RetentionChangeTest.aTrialOfAKeptTopicLeavesTheGateOff`.
