package io.cleave.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.io.StringReader;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class DescriptorTableTest {
    @Test
    void leavesALargeTableAndNoOpenFiles() throws IOException {
        var system = ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class);
        long openBefore = system.getOpenFileDescriptorCount();

        DescriptorTable.grow();

        Properties status = new Properties();
        status.load(new StringReader(Files.readString(Path.of("/proc/self/status"))));
        assertThat(Long.parseLong(status.getProperty("FDSize")))
                .isGreaterThan(Math.min(8192, system.getMaxFileDescriptorCount() / 2));
        assertThat(system.getOpenFileDescriptorCount()).isLessThan(openBefore + 200);
    }
}
