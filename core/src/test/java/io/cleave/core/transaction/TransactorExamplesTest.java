package io.cleave.core.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.Examples;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.item.ItemCodec;
import io.cleave.core.log.ListWriter;
import io.cleave.core.log.OwnLog;
import io.cleave.core.log.RecordKind;
import io.cleave.core.node.recovery.Replay;
import io.cleave.core.ordering.ClientConnection;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.HashRanges;
import io.cleave.core.ring.Participant;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.TransactionalIds;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Incarnation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Pins a transactional id's stored form, and each change to it. */
class TransactorExamplesTest {
    private static final String FILE = "transactors.txt";
    private static final long LOG = new Incarnation(1, 2).logId();
    private static final ClientConnection CONNECTION = new ClientConnection(0, 5, -6, ClientConnection.Route.DIRECT);
    private static final ClientConnection LATER = new ClientConnection(0, 7, 8, ClientConnection.Route.DIRECT);
    private static final Participant TOPIC = Participant.of(PartitionRef.named("accounts", 2));
    private static final Participant GROUP = Participant.group("billing", 77);
    private static final TransactorChange.Session SESSION = new TransactorChange.Session(60_000, 1 << 21, CONNECTION);
    private static final TransactorChange.LastEnd END =
            new TransactorChange.LastEnd(new ProducerEpoch(9, 3), TransactorChange.Ending.TIMED_OUT);
    private static final TransactorChange.Begin BEGIN = new TransactorChange.Begin(9, 302, 1_800_000_000_000L);

    @BeforeAll
    static void write() throws IOException {
        examples().saveIfRegenerating();
    }

    @Test
    void theBytesAreThoseCheckedIn() throws IOException {
        examples().check();
    }

    @Test
    void everyVersionIsReadWhole() throws IOException {
        for (Path file : Examples.everyVersionOf(FILE)) {
            for (String example : List.of("whole", "changes")) {
                Replay replay = new Replay(LOG, HashRanges.ALL);
                replay.apply(0, Objects.requireNonNull(Examples.readBytes(file).get(example)));
                var read = (Transactor) Objects.requireNonNull(
                        replay.takeTopics(HashRange.ALL).item(TransactionalIds.hash("payments")));
                Transactor.Decision decision = Objects.requireNonNull(read.unfinished);

                assertThat(List.of(
                                read.session, read.producer, read.previous, read.lastEnd, read.lastSerial, read.ageMs))
                        .containsExactly(SESSION, new ProducerEpoch(9, 4), END.asker(), END, 302L, 1500L);
                assertThat(read.requireOpen().beginning()).isEqualTo(BEGIN);
                assertThat(read.requireOpen().participants()).containsExactly(TOPIC);
                assertThat(read.connection).isEqualTo(LATER);
                assertThat(decision.commits()).isTrue();
                assertThat(decision.transaction().participants()).containsExactly(TOPIC, GROUP);
            }
        }
    }

    private static Examples examples() {
        List<TransactorChange> changes = List.of(
                SESSION,
                new TransactorChange.Forget(),
                new TransactorChange.Finish(),
                new TransactorChange.Reconnect(LATER),
                new TransactorChange.Begin(9, 301, 1),
                new TransactorChange.Add(TOPIC),
                new TransactorChange.Add(GROUP),
                new TransactorChange.Decide(true),
                END,
                new TransactorChange.Epoch(new ProducerEpoch(9, 4), END.asker(), 301),
                BEGIN,
                new TransactorChange.Add(TOPIC),
                new TransactorChange.Age(1500));
        Transactor transactor = Transactor.created("payments");
        List<byte[]> entries = new ArrayList<>();
        OwnLog log = ListWriter.log(LOG, entries);
        log.raiseFormatLevel(FormatLevel.FOURTH);
        ItemCodec.write(transactor, 1, FormatLevel.FOURTH, log.begin(RecordKind.TOPICS));
        log.end();
        ByteWriter out = log.begin(RecordKind.TRANSACTOR).int64(transactor.hash());
        changes.forEach(change -> change.writeTo(out));
        log.end();
        log.flushEntry();

        changes.forEach(change -> change.applyTo(transactor));
        for (Transactor each : List.of(transactor, Transactor.created("expired").tombstone())) {
            ItemCodec.write(each, 2, FormatLevel.FOURTH, log.begin(RecordKind.TOPICS));
            log.end();
        }
        log.flushEntry();
        return new Examples(FILE).add("changes", entries.get(0)).add("whole", entries.get(1));
    }
}
