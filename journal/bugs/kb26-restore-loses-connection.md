# A restore fails if it loses its connection to the store

Status: open.

It was known by reasoning, and a test that loses one of the store's answers shows it. Only the step that raises versions, which takes nearly all of a restore's time, goes on by itself.

**The cause.** The other steps can't tell whether their write landed.

**The fix.** None. A command that began again by itself would take a new claim, and so could stop a later run that an operator had started meanwhile. Each step would have to
find out what became of its write instead.

**The test.** `RestorationTest.aRestoreThatLosesAnAnswerOutsideItsLongStepMustBeRunAgain` is expected to fail. It also shows that a second run succeeds.

**What was run.** Only that test.

Known issue: `cleave table restore` can end with an error if its connection to the store breaks. Nothing is harmed. Run the command again.
