# Halving the manual

A new user of dd0c27e found that its pages read as a proof or a diary. They had 69,800 words at 3585f3f, counted by `wc -w` over `docs/` without `internals/`. Three generated references make up 9,900 of those.

## Options

| option | result |
| --- | --- |
| Tighten the sentences, page by page. | Several commits had done that, and the total stayed at 69,000, since each new feature brought its exceptions. It also cost promises: sentences that only said what holds [were the ones dropped](reviews-of-changed-checks.md#changes-that-came-with-format-level-8). |
| Delete the exceptions. | Not tried. They are true, and some are the only record of a limit. |
| **Sort by reader.** A user's page says what one sees and does, and links to the rule. | The written pages went from 59,900 to 27,000 words, and the whole to 37,200, with what other work added to them meanwhile. Two new pages add 1,000. |

Of the 33,000 words that left, about 12,800 moved to `docs/internals` and 2,600 to [the journal](figures-of-many-commits.md). The rest were repeats, accounts of runs and tests, conditions on format levels, and tables that the generated references have too.
So the whole is 53% of what it was, and not half. The generated references weren't touched, since they are the commands' own help.

## What was checked

- An independent list of the promises was gone through against the new pages, and so was each sentence that had changed since dd0c27e.
- A script looked for every quoted option, setting, metric and message in the product's source. What it didn't find belongs to other programs, or is put together from parts.
- The everyday commands were run on a cluster of `cleave up`: families, retention, topics, splits, the policy, drains and formats. The procedures for stores and disks weren't run for this, and rest on the tests that follow them.

That found three wrong statements. The runbook said that a slow machine keeps its partitions, which the policy had ended. One page named a command `cleave history`, which is `cleave ring history`.
And the README's reader of the feed began at the end, so a user who typed its four lines in turn saw nothing.
