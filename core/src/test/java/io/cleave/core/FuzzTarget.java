package io.cleave.core;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Something that must hold for any bytes. {@code .ci/fuzz} looks for bytes that break it. The ordinary build replays
 * those that once did, which for {@code SomeFuzzTest} are in {@code src/test/fuzz/Some.txt}.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
public abstract class FuzzTarget {
    protected abstract Stream<byte[]> seeds();

    protected abstract void check(byte[] input);

    @MethodSource("seeds")
    @EnabledIfEnvironmentVariable(named = "JAZZER_FUZZ", matches = "1")
    @FuzzTest
    public void fuzz(byte[] input) {
        check(input);
    }

    @Test
    public void theSeedsAndAllThatWasEverFoundPass() throws IOException {
        seeds().forEach(this::check);
        Path found = Path.of("src/test/fuzz", getClass().getSimpleName().replace("FuzzTest", ".txt"));
        Files.readAllLines(found).stream().map(Base64.getDecoder()::decode).forEach(this::check);
    }
}
