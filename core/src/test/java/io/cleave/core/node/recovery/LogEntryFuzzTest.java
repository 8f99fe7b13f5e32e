package io.cleave.core.node.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.FuzzTarget;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.bytes.MalformedException;
import io.cleave.core.item.ItemCodec;
import io.cleave.core.item.ItemMap;
import io.cleave.core.log.ListWriter;
import io.cleave.core.log.LogReader;
import io.cleave.core.log.OwnLog;
import io.cleave.core.log.RecordKind;
import io.cleave.core.log.WholeEntries;
import io.cleave.core.node.state.Stage;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.HashRanges;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Topic;
import io.cleave.core.topic.TopicView;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;

/** Whatever bytes an heir or a reader finds in a log, it either makes sense of them or says that they are wrong. */
class LogEntryFuzzTest extends FuzzTarget {
    private static final long LOG = 7;

    @Override
    protected Stream<byte[]> seeds() {
        return Stream.of(entryWith(1), entryWith(20));
    }

    @Override
    protected void check(byte[] entry) {
        try {
            Replay replay = new Replay(LOG, HashRanges.ALL);
            replay.apply(0, entry);
            replay.takeTopics(HashRange.ALL).scan(HashRange.ALL, 0, (item, stamp) -> {
                ItemCodec.write(item, stamp, FormatLevel.newest(), new ByteWriter(0));
                if (!(item instanceof Topic topic)) {
                    return true;
                }
                readAll(topic.view(), readerOf(entry));
                Append next = new Append(topic.name(), topic.hash(), 5, 0, 1, 1, 0, ByteBuffer.allocate(1));
                topic.answerWithoutStoring(next);
                topic.store(next, ListWriter.log(LOG + 1, new ArrayList<>()), 0);
                return true;
            });
        } catch (MalformedException | IllegalStateException refused) {
            assertThat(refused).message().isNotBlank();
        } catch (CompletionException unreadable) {
            assertThat(unreadable).hasCauseInstanceOf(MalformedException.class);
        }
    }

    private static void readAll(TopicView view, LogReader logs) {
        view.start(logs).join();
        view.read(logs, 0, 1 << 20).join();
        view.firstAtOrAfter(logs, 3).join();
    }

    private static byte[] entryWith(int batches) {
        List<byte[]> entries = new ArrayList<>();
        OwnLog log = ListWriter.log(LOG, entries);
        Topic topic = Topic.created("t");
        topic.pin();
        ItemMap staged = new ItemMap();
        staged.put(topic, 1);
        Stage stage = new Stage(1, HashRange.ALL, staged, log);
        stage.writeSome(Long.MIN_VALUE, 1000);
        log.begin(RecordKind.ADOPT).varint(1).varint(1).int64(Long.MIN_VALUE).int64(Long.MAX_VALUE);
        log.end();
        for (int i = 0; i < batches; i++) {
            topic.store(new Append("t", topic.hash(), 5, 0, i, 1, i, ByteBuffer.allocate(1)), log, 0);
        }
        for (int producer = 6; producer < batches / 2 + 3; producer++) {
            topic.store(new Append("t", topic.hash(), producer, 0, 0, 1, 0, ByteBuffer.allocate(1)), log, 0);
        }
        ItemCodec.write(topic, 2, FormatLevel.newest(), log.begin(RecordKind.TOPICS));
        log.end();
        log.flushEntry();
        return entries.get(0);
    }

    private static LogReader readerOf(byte[] only) {
        return new WholeEntries() {
            @Override
            public CompletableFuture<byte[]> readEntry(long logId, long entry) {
                return CompletableFuture.completedFuture(only);
            }

            @Override
            public CompletableFuture<Long> firstKept(long logId) {
                return CompletableFuture.completedFuture(logId == LOG ? 0L : 1L);
            }
        };
    }
}
