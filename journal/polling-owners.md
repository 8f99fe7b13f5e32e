# Polling the owners before the retention changes

## The problem

Owners act on the cluster's retention by their own copy of the table, which can be arbitrarily old. That lost records in both directions: an owner [trimmed by a retention that had been lengthened](bugs/longer-retention-heard-late.md),
and [didn't protect a topic from one that had been shortened](bugs/shortening-overrides-topic-retention.md).

## Options

Only the first and the last were built.

| option | why not |
| --- | --- |
| Trim 5 s late, and only while in touch (b4ec7dc7). | It is a margin. Old answers to heartbeats look like being in touch. |
| Turn the gate on with every shortening. | A cluster without any such topic would then depend on its owners for ever, and would reclaim early by itself. |
| Commit first, and confirm once all owners have reported. | `cleave retention show` and DescribeConfigs would give the new retention before it holds. A shortening would need a stored hold on expiry, and so a new format level. |
| Commit an intent, gather reports, and commit the change. | It needs a format level too, and leaves operators with a pending state to understand and cancel. |
| Keep the longest `retention.ms` of any topic in the table. | A shortening would need no owner. But existing topics need a census anyway, and lengthening needs a second mechanism. |
| **Poll the owners about one version of the table, and commit the change as the next.** | chosen |

A pledge that is bound to one version needs no message to end it, no term and no stored byte. Nobody can inherit a partition between the pledges and the change, because that would take a commit.
The price is that any other commit makes the poll begin again. So the lease holder puts off its least urgent commits meanwhile. A refused request ends with an empty commit, which releases the owners.

## Full disks

A pledge writes nothing, so owners on full disks give it. But when a partition has no owner that serves it, nobody knows its topics' settings. Going ahead after a timeout would let a clock delete records.
The request is therefore refused, and the operator can repeat it with `--without-absent-owners`. A size limit needs no poll, since it never spared topics that aren't kept.
