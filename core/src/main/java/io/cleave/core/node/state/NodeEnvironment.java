package io.cleave.core.node.state;

import io.cleave.core.Clock;
import io.cleave.core.log.Logs;
import io.cleave.core.protocol.Network;
import io.cleave.core.topic.BatchFormat;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Everything outside a node.
 *
 * @param mailbox runs a task later on the node's thread
 * @param background runs a task that shares nothing with the node, on any other thread
 * @param events takes lines for the process's log
 */
public record NodeEnvironment(
        Network network,
        Logs logs,
        Clock clock,
        RandomGenerator random,
        Executor mailbox,
        Executor background,
        Broker.Watcher watcher,
        Consumer<String> events,
        BatchFormat batches) {

    /** For a node whose batches are nothing but bytes. */
    public NodeEnvironment(
            Network network,
            Logs logs,
            Clock clock,
            RandomGenerator random,
            Executor mailbox,
            Executor background,
            Broker.Watcher watcher,
            Consumer<String> events) {
        this(network, logs, clock, random, mailbox, background, watcher, events, BatchFormat.OPAQUE);
    }
}
