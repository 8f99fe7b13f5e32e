package io.cleave.server.log.chain;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.table.Incarnation;
import io.cleave.server.log.time.Scheduler;
import io.cleave.server.store.Layout;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.proto.CreateRequest;
import org.apache.zookeeper.proto.SetDataRequest;
import org.junit.jupiter.api.Test;

class LedgerRegisterTest {
    private static final Layout LAYOUT = new Layout("/cleave");
    private static final long JOINED_AT = 2;

    /** Counts what is read, and can go back to any earlier state just before one of its calls. */
    private static final class Store implements Znodes {
        final List<Map<String, Data>> history = new ArrayList<>(List.of(Map.of()));
        long bytesRead;
        int calls;
        int goesBackAtCall = -1;
        int writesLost;

        Map<String, Data> now() {
            return history.get(history.size() - 1);
        }

        void put(String path, byte[] bytes) {
            Map<String, Data> next = new HashMap<>(now());
            next.put(
                    path,
                    new Data(bytes, next.containsKey(path) ? next.get(path).version() + 1 : 0, 0));
            history.add(next);
        }

        private Map<String, Data> call() {
            if (calls++ == goesBackAtCall) {
                history.subList(Math.max(1, history.size() - writesLost), history.size())
                        .clear();
            }
            return now();
        }

        @Override
        public CompletableFuture<Optional<Data>> get(String path) {
            Optional<Data> found = Optional.ofNullable(call().get(path));
            bytesRead += found.map(data -> data.bytes().length).orElse(0);
            return CompletableFuture.completedFuture(found);
        }

        @Override
        public CompletableFuture<List<String>> children(String path) {
            return CompletableFuture.completedFuture(call().keySet().stream()
                    .filter(each -> each.startsWith(path + "/"))
                    .map(each -> each.substring(path.length() + 1))
                    .toList());
        }

        @Override
        public CompletableFuture<Code> transact(List<Op> edits) {
            Op edit = edits.get(0);
            Data old = call().get(edit.getPath());
            if (edit.toRequestRecord() instanceof SetDataRequest set
                    && old != null
                    && old.version() == set.getVersion()) {
                put(edit.getPath(), set.getData());
            } else if (edit.toRequestRecord() instanceof CreateRequest create && old == null) {
                put(edit.getPath(), create.getData());
            } else {
                return CompletableFuture.completedFuture(Code.BADVERSION);
            }
            return CompletableFuture.completedFuture(Code.OK);
        }

        @Override
        public Op creation(String path, byte[] bytes) {
            return Op.create(path, bytes, ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT);
        }

        @Override
        public String root() {
            return LAYOUT.root();
        }

        @Override
        public Znodes inOneSession() {
            return this;
        }

        @Override
        public CompletableFuture<Watched> watch(String path) {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<Long> touch(String path) {
            throw new UnsupportedOperationException();
        }
    }

    @Test
    void aNodeWithLedgersOfAThousandWritersReadsLessThanAHundredthOfTheirChains() throws Exception {
        Store store = new Store();
        IntStream.range(0, 1000).forEach(writer -> write(store, writer, 200));
        List<Long> onDisk = new ArrayList<>(IntStream.range(0, 1000)
                .mapToObj(writer -> ledger(writer, writer % 200))
                .toList());
        assertThat(firstUnknown(store, onDisk)).isEmpty();
        long withoutRegister = store.bytesRead;

        chains(store).register().renew();
        write(store, 7, 201);
        onDisk.add(ledger(7, 200));
        store.bytesRead = 0;

        assertThat(firstUnknown(store, onDisk)).isEmpty();
        assertThat(store.bytesRead).isLessThan(withoutRegister / 100);
        onDisk.add(ledger(8, 200));
        assertThat(firstUnknown(store, onDisk)).contains(ledger(8, 200));
    }

    @Test
    void aLaterLogOfTheWriterDoesNotVouchForALedgerThatItsEarlierOneLacks() throws Exception {
        Store store = new Store();
        write(store, 0, 1);
        Chain later = Chain.UNWRITTEN.join(Ledger.on(Ledger.id(9, 0, 0), List.of(0, 1, 2)));
        store.put(LAYOUT.logs() + "/" + new Incarnation(0, 9).logId(), ChainFormats.CHAIN.encode(later));
        chains(store).register().renew();

        JoinedLedgers joined = chains(store).register().read().join();
        assertThat(joined.has(ledger(0, 0))).isTrue();
        assertThat(joined.has(Ledger.id(9, 0, 0))).isTrue();
        assertThat(joined.has(ledger(0, 1))).isFalse();
        assertThat(joined.has(ledger(1, 0))).isFalse();
    }

    @Test
    void theRegisterIsNeverAheadOfAStoreThatGoesBackWhileItIsRenewed() throws Exception {
        for (int call = 0; call < 10; call++) {
            for (int lost = 1; lost < 8; lost++) {
                Store store = new Store();
                ChainStore remembering = chains(store);
                write(store, 0, 1);
                write(store, 1, 1);
                remembering.register().renew();
                write(store, 0, 2);
                write(store, 1, 2);
                remembering.readAll().join();
                store.goesBackAtCall = store.calls + call;
                store.writesLost = lost;

                remembering.register().renew();

                store.goesBackAtCall = -1;
                for (JoinedLedgers.Through log :
                        chains(store).register().read().join().logs()) {
                    assertThat(chains(store).read(log.logId()).join().lastLedgerId())
                            .as("%d writes lost before call %d", lost, call)
                            .isGreaterThanOrEqualTo(log.ledgerId());
                }
            }
        }
    }

    private static Optional<Long> firstUnknown(Store store, List<Long> ledgerIds) {
        return new KnownLedgers().firstUnknown(chains(store), ledgerIds);
    }

    private static ChainStore chains(Store store) {
        return new ChainStore(store, Scheduler.SYSTEM);
    }

    private static long ledger(int writer, int serial) {
        return Ledger.id(JOINED_AT, writer, serial);
    }

    private static void write(Store store, int writer, int count) {
        List<Ledger> ledgers = IntStream.range(0, count)
                .mapToObj(serial -> Ledger.on(ledger(writer, serial), List.of(0, 1, 2))
                        .startingAt(serial * 1000L)
                        .endingAt(serial * 1000L + 1000, place -> Long.MAX_VALUE))
                .toList();
        Chain chain = new Chain(Chain.State.WRITING, ledgers, Ledger.UNKNOWN, ledger(writer, count - 1), 0);
        store.put(LAYOUT.logs() + "/" + new Incarnation(writer, JOINED_AT).logId(), ChainFormats.CHAIN.encode(chain));
    }
}
