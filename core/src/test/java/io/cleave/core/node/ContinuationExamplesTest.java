package io.cleave.core.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.Examples;
import io.cleave.core.log.ListWriter;
import io.cleave.core.log.OwnLog;
import io.cleave.core.node.recovery.Replay;
import io.cleave.core.node.state.Continuation;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.HashRanges;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Incarnation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Pins the record with which a log continues another. */
class ContinuationExamplesTest {
    private static final String FILE = "continuations.txt";
    private static final long LOG = new Incarnation(1, 2).logId();
    private static final Continuation CONTINUATION = new Continuation(3, 9, new HashRange(-5, 500), 1, 7, 4000, 0);

    @BeforeAll
    static void write() throws IOException {
        examples().saveIfRegenerating();
    }

    @Test
    void theBytesAreThoseCheckedIn() throws IOException {
        examples().check();
    }

    @Test
    void aContinuationOfEveryVersionIsNoAdoption() throws IOException {
        for (Path file : Examples.everyVersionOf(FILE)) {
            Replay replay = new Replay(LOG, HashRanges.ALL);
            replay.apply(0, Objects.requireNonNull(Examples.readBytes(file).get("entry")));
            assertThat(replay.continuationOf(3, 9)).contains(CONTINUATION);
            assertThat(replay.continuationOf(3, 8)).isEmpty();
            assertThat(replay.hasAdopted(3, 9)).isFalse();
        }
    }

    private static Examples examples() {
        List<byte[]> entries = new ArrayList<>();
        OwnLog log = ListWriter.log(LOG, entries);
        log.raiseFormatLevel(FormatLevel.SEVENTH);
        CONTINUATION.writeTo(log);
        log.flushEntry();
        return new Examples(FILE).add("entry", entries.get(0));
    }
}
