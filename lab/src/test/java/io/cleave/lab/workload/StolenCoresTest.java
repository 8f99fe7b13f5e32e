package io.cleave.lab.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StolenCoresTest {
    @TempDir
    Path folder;

    private StolenCores read(String csv) throws IOException {
        Files.writeString(folder.resolve("hosts.csv"), csv);
        Path workload = Files.createDirectories(folder.resolve("below")).resolve("noisy.yaml");
        return Workload.read(Files.writeString(workload, "cluster: {stolen_cores: ../hosts.csv}"))
                .cluster()
                .stolenCores();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "second,machine0,machine1\n0,0.5,4\n1,2,0\n",
                "\uFEFFsecond,machine0,machine1\r\n0,0.5,4\r\n1,2,0",
                "second,machine0,machine1\r0,0.5,4\r1,2,0\r",
                "sep=;\nsecond;machine0;machine1\n0;0,5;4,0\n1;2;0\n",
                "second\tmachine0\tmachine1\n0\t.5\t4\n1\t2\t0\n",
                "\"second\",\"machine0\",\"machine1\"\n\"0\",\"0,5\",\"4\"\n\"1\",\"2\",\"0\"\n",
                "Withheld cores,,\n,,\nSecond, Machine 0, Machine 1,\n0, 0.5, 4,\n\n1, 2, 0,\n,,,\n",
                "machine1,note,second,machine0\n0,calm,1,2\n4,,0,0.5\n",
                "machine0,machine1\n0.5,4\n2,0\n"
            })
    void readsAFileAsSpreadsheetsSaveIt(String csv) throws IOException {
        assertThat(read(csv).byMachine()).isEqualTo(Map.of(0, List.of(0.5, 2.0), 1, List.of(4.0, 0.0)));
    }

    @Test
    void fourCoresAreHalfOfTheTimeAndTheRecordingRepeats() throws IOException {
        StolenCores stolen = read("second,machine0,machine1\n0,0,4\n1,2,8\n");

        assertThat(List.of(stolen.shareOf(1, 0), stolen.shareOf(1, 1), stolen.shareOf(0, 3), stolen.shareOf(2, 0)))
                .containsExactly(0.5, 0.0, 0.75, 1.0);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            0,1,2                            | needs a header such as
            second,machine0                  | no line below its header
            Title/second,machine0/0,1//1,9   | line 5 has '9' for machine0: it must be a number from 0 to 8
            second,machine0/0,-1             | line 2 has '-1' for machine0
            second,machine0,machine1/0,1     | line 2 has '' for machine1
            second,machine0/0,1,5            | line 2 has 3 cells, but the header has 2
            second,machine0/0,1/0,2          | line 3 repeats second 0
            second,machine0/0,1/5,2          | none for second 1
            second,machine0,machine0/0,1,2   | names machine0 twice
            second,machine0/0,"1             | isn't valid CSV
            """)
    void namesWhatIsWrong(String lines, String complaint) {
        assertThatThrownBy(() -> read(lines.replace('/', '\n')))
                .hasMessageContainingAll("cluster.stolen_cores", "hosts.csv", complaint);
    }
}
