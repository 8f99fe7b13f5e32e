# The release archive grew past its limit

Status: fixed.

**Found by** the build. The archive had 70,161,724 bytes, where under 70,000,000 are allowed.

**Cause.** New code, tests and journal, which the archive holds too.

**Fix.** Cleave's own jars are no longer compressed, since the archive compresses their classes better together. It then had 68.9 MB. The limit is unchanged.

**Cost.** The unpacked jars take about 8 MB more.

**Test.** `FirstStepsIT.theReleaseArchiveRunsTheDemoAndServesTheExampleProject`.
