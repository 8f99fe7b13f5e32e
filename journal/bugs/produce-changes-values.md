# `cleave topic produce` stored other values than it was given

Status: fixed.

**Found by** an independent tester of the operator's tools.

**How it showed.** `@alice` was replaced by the words of a file, `Zürich` was damaged under `LC_ALL=C`, and a carriage return split a line in two. The command exited with 0.

**Cause.** The parser expanded `@file` in every command, Java decodes arguments by the locale, and `BufferedReader` ends a line at a carriage return.

**Fix.** No command expands `@file`. Every command refuses an argument that the locale has damaged, and values are encoded as they were decoded. Only a line feed ends a line.

**Cost.** The lines of a file from Windows now keep their carriage returns. A value with the character U+FFFD must be given on the input.

**Test.** `ProducedValuesTest`. It failed before the fix and passes with it. The tester's script no longer shows the bug, with or without its trigger.
