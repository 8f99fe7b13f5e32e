package io.cleave.lab.docs;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Keeps the known issues and the journal's index in step with the files about bugs. */
class KnownIssuesTest {
    private static final Path ROOT = Path.of("..");

    @Test
    void theJournalListsEveryBug() throws IOException {
        String index = Files.readString(ROOT.resolve("journal/README.md"));

        assertThat(bugs()).allSatisfy(bug -> assertThat(index).contains("(bugs/" + bug.getFileName() + ")"));
    }

    @Test
    void theKnownIssuesNameEveryBugThatIsNotFixed() throws IOException {
        String page = Files.readString(ROOT.resolve("docs/known-issues.md"));

        for (Path bug : bugs()) {
            if (Files.readString(bug).contains("\nKnown issue:") || !isSettled(bug)) {
                assertThat(page).as("the known issues").contains("bugs/" + bug.getFileName() + ")");
            }
        }
    }

    private static boolean isSettled(Path bug) throws IOException {
        return Files.readAllLines(bug).stream()
                .noneMatch(line -> line.startsWith("Status: open") || line.startsWith("Status: partly"));
    }

    private static List<Path> bugs() throws IOException {
        try (Stream<Path> files = Files.list(ROOT.resolve("journal/bugs"))) {
            return files.toList();
        }
    }
}
