package io.cleave.server.log.builtin.close;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.cleave.core.table.Table;
import io.cleave.server.log.Members;
import io.cleave.server.log.builtin.wire.Bookies;
import io.cleave.server.log.builtin.wire.EntryIds;
import io.cleave.server.log.builtin.wire.Envelope;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.time.Loop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.bookkeeper.client.api.BKException.Code;
import org.apache.bookkeeper.proto.BookieClient;
import org.apache.bookkeeper.proto.BookkeeperInternalCallbacks.ReadEntryCallback;
import org.apache.bookkeeper.proto.BookkeeperInternalCallbacks.WriteCallback;
import org.junit.jupiter.api.Test;

/** Three bookies have twenty entries that carry no word of being durable, and answer all that was asked once in each round trip. */
class LedgerRecoveryTest {
    private static final int ENTRIES = 20;

    private final List<Object[]> asked = new ArrayList<>();
    private int entryBytes = 1000;
    private int mostAnswersAtOnce = Integer.MAX_VALUE;
    private int roundTrips;

    @Test
    void entriesThatWereInFlightAreReadTogether() {
        assertThat(recover().end()).isEqualTo(ENTRIES);
        assertThat(roundTrips).isEqualTo(4);
    }

    @Test
    void largeEntriesAreReadOneByOne() {
        entryBytes = 2 << 20;

        assertThat(recover().end()).isEqualTo(ENTRIES);
        assertThat(roundTrips).isGreaterThan(ENTRIES);
    }

    @Test
    void readsThatTimeOutBehindOthersAreRepeated() {
        mostAnswersAtOnce = 6;

        assertThat(recover().end()).isEqualTo(ENTRIES);
    }

    private Ledger recover() {
        Table table = Members.on("a", "b", "c").table();
        EmbeddedChannel thread = new EmbeddedChannel();
        Bookies bookies = new Bookies(
                () -> table,
                ByteBufAllocator.DEFAULT,
                Loop.on(thread.eventLoop()),
                resolver -> Reflection.newProxy(BookieClient.class, (client, call, arguments) -> asked.add(arguments)));
        Ledger open = Ledger.on(Ledger.id(table.version(), 0, 0), List.of(0, 1, 2));

        CompletableFuture<Ledger> ended =
                LedgerRecovery.recover(bookies, open.onDisksOf(table).startingAt(0));
        for (thread.runPendingTasks(); !ended.isDone(); thread.runPendingTasks()) {
            assertThat(asked).isNotEmpty();
            answerAll();
            roundTrips++;
        }
        return ended.join();
    }

    private void answerAll() {
        List<Object[]> calls = List.copyOf(asked);
        asked.clear();
        int reads = 0;
        for (Object[] call : calls) {
            long ledger = (long) call[1];
            if (call[3] instanceof ReadEntryCallback reader) {
                long id = (long) call[2] == EntryIds.LAST ? ENTRIES - 1 : (long) call[2];
                int code = id < ENTRIES ? Code.OK : Code.NoSuchEntryException;
                ByteBuf entry = Envelope.stored(ledger).wrapFlat(id, Unpooled.wrappedBuffer(new byte[entryBytes]));
                reader.readEntryComplete(
                        ++reads > mostAnswersAtOnce ? Code.TimeoutException : code, ledger, id, entry, null);
                entry.release();
            } else {
                ((WriteCallback) call[5]).writeComplete(Code.OK, ledger, 0, null, null);
            }
        }
    }
}
