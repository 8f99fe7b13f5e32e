package io.cleave.comparison;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** What a {@link Trial} needs of a system. Topics are numbered from 0, the busiest first. */
public interface Peer {
    /** Independent clients that share the topics out between them. Cleave's workload has as many. */
    int CLIENTS = 4;

    /** Returns once the servers run, the topics exist, and the clients know where each of them is. */
    void start(Servers servers, int topics) throws Exception;

    CompletableFuture<?> append(int topic, byte[] payload);

    /** They are made in this order, under the same traffic, and each is measured by itself. */
    List<Move> moves();

    /** Commits one transaction after another, shows the audit what a committed reader gets, and returns the figures. */
    default Map<String, Object> transact(Audit audit, Duration warmup) throws Exception {
        throw new UnsupportedOperationException("only Kafka's clients are driven through transactions");
    }

    /** Shows the audit every record of every topic, in each topic's order. */
    void readBack(Audit audit) throws Exception;
}
