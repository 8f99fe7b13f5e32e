package io.cleave.server.util;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.lang.module.ModuleDescriptor.Version;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadFactory;
import org.junit.jupiter.api.Test;

class TimeSlicesTest {
    private static final Path SCHEDULING = Path.of("/proc/thread-self/sched");

    @Test
    void aThreadGetsShortSlicesAndThoseThatItStartsDoNot() throws Exception {
        assumeTrue(Files.exists(SCHEDULING)
                && Version.parse(System.getProperty("os.version")).compareTo(Version.parse("6.12")) >= 0);
        ThreadFactory threads = TimeSlices.shortFor(Thread::new);

        assertThat(on(threads, TimeSlicesTest::slice)).isEqualTo(TimeSlices.SHORT_NANOS);
        assertThat(on(threads, () -> on(Thread::new, TimeSlicesTest::slice))).isGreaterThan(TimeSlices.SHORT_NANOS);
    }

    private static long on(ThreadFactory threads, Callable<Long> work) throws Exception {
        FutureTask<Long> task = new FutureTask<>(work);
        threads.newThread(task).start();
        return task.get();
    }

    private static long slice() throws IOException {
        return Long.parseLong(Files.readString(SCHEDULING).replaceAll("(?s).*se\\.slice\\D+(\\d+).*", "$1"));
    }
}
