# An ignored `dry_run`, a drain that wasn't one, and a refusal that created a topic

Status: fixed.

An independent tester of the operator's tools found all three in plain use. The fixes cost nothing.

| what happened | cause | fix | test |
| --- | --- | --- | --- |
| `accept-loss` with `{"dry_run": true}` was carried out | Requests without options never read their bodies. | They refuse any field, and so does a token's revocation. No change takes parameters after its path. | `AdminServerTest` |
| `node drain --wait` exited with 0 when somebody undrained the node | It had no exit code of its own. | It exits with 1 then. | `OperatorIT.aWaitForADrainThatIsCalledOffFails` |
| `topic produce --partition 3` was refused, but created the topic with one partition | It asked a producer for the partitions. | It asks a consumer, which creates nothing. | `TopicCommandsIT` |

The tester's script passes, also as a control.
