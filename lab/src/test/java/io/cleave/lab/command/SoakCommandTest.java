package io.cleave.lab.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cleave.lab.os.LabException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class SoakCommandTest {
    @Test
    void aFolderThatHoldsAClustersDataIsRefusedAndLeftAlone(@TempDir Path folder) throws IOException {
        Path data = Files.createDirectories(folder.resolve("node-0/data"));
        Path settings = Files.writeString(data.resolveSibling("cleave.properties"), "roles=node");
        SoakCommand soak = CommandLine.populateCommand(new SoakCommand(), "--dir", folder.toString(), "--for", "1s");

        assertThatThrownBy(soak::run).isInstanceOf(LabException.class).hasMessageContaining("holds a cluster's data");
        assertThat(data).exists();
        assertThat(settings).hasContent("roles=node");
    }
}
