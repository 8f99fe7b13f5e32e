package io.cleave.server.log.chain;

import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import io.cleave.server.log.time.Scheduler;
import io.cleave.server.store.Layout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.Op;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node of the store that says how far each log's ledgers had got a while ago. An old disk holds ledgers of nearly every writer,
 * so without it a full restart would have each node read each chain. It may be old or missing, but is never ahead of the chains.
 */
public final class LedgerRegister {
    private static final Logger LOG = LoggerFactory.getLogger(LedgerRegister.class);
    private static final Duration FIRST_PAUSE = Duration.ofMinutes(10);
    private static final Duration PAUSE = Duration.ofHours(1);

    /** What fits in one node of the store. The chains of any others are read. */
    private static final int MAX_LOGS = 36_000;

    private final ChainStore chains;
    private final Znodes store;
    private final Scheduler scheduler;
    private final String path;

    LedgerRegister(ChainStore chains, Znodes store, Scheduler scheduler) {
        this.chains = chains;
        this.store = store;
        this.scheduler = scheduler;
        path = new Layout(store.root()).ledgerRegister();
    }

    /** Has the first live node renew it now and then. */
    public Scheduler.Task keepUp(int self, Supplier<Table> tables) {
        return scheduler.repeat("ledger-register", FIRST_PAUSE, () -> {
            Table table = tables.get();
            Optional<Integer> first = table.members().stream()
                    .filter(Member::live)
                    .map(Member::id)
                    .findFirst();
            try {
                if (table.formatLevel() >= FormatLevel.NINTH && first.equals(Optional.of(self))) {
                    renew();
                }
            } catch (ExecutionException | TimeoutException e) {
                LOG.debug("the register of ledgers stays as it is: {}", e.toString());
            }
            return PAUSE;
        });
    }

    CompletableFuture<JoinedLedgers> read() {
        return chains.timed(store.get(path))
                .thenApply(found -> found.map(data -> ChainFormats.JOINED_LEDGERS.decode(data.bytes()))
                        .orElse(JoinedLedgers.NONE));
    }

    /**
     * Blocks. The store can go back at any moment, and the register must not then vouch for what it has lost. So it takes only
     * what was read both before and after a write of its own, and lands only on top of that write.
     */
    void renew() throws InterruptedException, ExecutionException, TimeoutException {
        List<JoinedLedgers.Through> before = new ArrayList<>();
        for (long logId :
                scheduler.await(chains.logIds()).stream().limit(MAX_LOGS).toList()) {
            before.add(new JoinedLedgers.Through(logId, scheduler.await(chains.lastLedgerInStore(logId))));
        }
        Optional<Znodes.Data> old = scheduler.await(store.get(path));
        Op rewrite = old.map(data -> Op.setData(path, data.bytes(), data.version()))
                .orElse(store.creation(path, ChainFormats.JOINED_LEDGERS.encode(JoinedLedgers.NONE)));
        if (scheduler.await(store.transact(List.of(rewrite))) != Code.OK) {
            return;
        }
        List<JoinedLedgers.Through> both = new ArrayList<>();
        for (JoinedLedgers.Through log : before) {
            long after = scheduler.await(chains.lastLedgerInStore(log.logId()));
            if (after >= log.ledgerId()) {
                both.add(log);
            }
        }
        byte[] renewed = ChainFormats.JOINED_LEDGERS.encode(new JoinedLedgers(both));
        int version = old.map(data -> data.version() + 1).orElse(0);
        scheduler.await(store.transact(List.of(Op.setData(path, renewed, version))));
    }
}
