# A topic's description lacked `message.timestamp.after.max.ms`

Status: fixed.

**Found by** independent testing of [the limit on timestamps](future-timestamp.md).

**How it showed.** DescribeConfigs left the setting out unless it had been given or was asked for by name, although its default refuses records.

**Cause.** Descriptions show a fixed range of settings and those that were given, and the new one lay outside that range.

**Fix.** It is shown from format level 6 on, which is when it applies.

**Test.** `ConfigMessagesTest`.
