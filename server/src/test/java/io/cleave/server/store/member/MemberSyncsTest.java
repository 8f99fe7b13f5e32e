package io.cleave.server.store.member;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An election has time for only a few syncs of a slow disk. They are counted here, since no test asserts a speed. */
class MemberSyncsTest {
    @Test
    void aChangeOfEpochSyncsOneFolderUnlessTheFoldersMayBeNew(@TempDir Path folder) throws IOException {
        List<String> synced = new ArrayList<>();
        MemberDisk disk = new MemberDisk(folder, each -> synced.add(String.valueOf(each.getFileName())));
        for (int life = 0; life < 2; life++) {
            disk.open(true).close();

            synced.clear();
            disk.syncNames();
            assertThat(synced).containsExactly("version-2", "data", "store");

            synced.clear();
            disk.syncNames();
            assertThat(synced).containsExactly("version-2");
        }
    }
}
