package io.cleave.lab.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryTest {
    @TempDir
    Path folder;

    private List<Entry> write() {
        List<Entry> entries = new ArrayList<>();
        for (long time = 1_800_000_000_000_000L; entries.size() < 10_000; time += 17) {
            entries.addAll(List.of(
                    new Entry.Named(0, "a/b", -time, true),
                    new Entry.Sent(0, 5, 3, 200, time - 40, time),
                    new Entry.Deleted("gone", 0),
                    new Entry.Attempted(0, 5, 399, 17, Entry.Fate.UNKNOWN, time - 9, time - 1),
                    new Entry.Answered(0, 5, Entry.Fate.NOT_STORED, -1, time + 3),
                    new Entry.Followed(0, 8),
                    new Entry.Read(0, Entry.Reader.READ_BACK, 7, Entry.Read.FOREIGN, true, time),
                    new Entry.Unreadable(0, Entry.Reader.REPLAY, "gone"),
                    new Entry.EndReported(0, 9, 2, time - 1000),
                    new Entry.RingTaken(4, 6, time)));
        }
        try (HistoryWriter writer = new HistoryWriter(folder, 0)) {
            entries.forEach(writer::add);
        }
        return entries;
    }

    private List<Entry> read() {
        List<Entry> entries = new ArrayList<>();
        new History(folder).read(0, entries::add);
        return entries;
    }

    private void tear() throws IOException {
        try (RandomAccessFile file =
                new RandomAccessFile(new History(folder).fileOf(0, 0).toFile(), "rw")) {
            file.setLength(file.length() - 3);
        }
    }

    @Test
    void givesBackEveryKindOfEntry() {
        List<Entry> written = write();
        assertThat(read()).isEqualTo(written);
    }

    @Test
    void keepsTheBeginningOfALifeThatWasCutShort() throws IOException {
        List<Entry> written = write();
        tear();
        Files.delete(new History(folder).closingMarkOf(0));
        assertThat(read()).isNotEmpty().isEqualTo(written.subList(0, read().size()));
    }

    @Test
    void refusesAFinishedHistoryThatIsDamaged() throws IOException {
        write();
        tear();
        assertThatThrownBy(this::read).hasMessageContaining("shard-000");
    }
}
