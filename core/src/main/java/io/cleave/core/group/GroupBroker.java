package io.cleave.core.group;

import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/** What a node does for consumer groups. Answers always come, on the node's thread, so a callback must only hand them on. */
public interface GroupBroker {
    /** Is told, before the answer, what a request has put into the log, if anything. */
    interface Written {
        /** @param changesGroup false if it has only been noted who asked */
        void logged(int bytes, boolean changesGroup);
    }

    /**
     * Requests take effect in the order that they were made. An answer is given once all that it reports is durable, and
     * a log write has shown that the node still owned the group after the request came.
     *
     * @param ringVersion the sender's, or 0. A request from before the group's last change of owner is refused.
     * @param written is told, before the answer, how many bytes the request has put into the log, if any
     */
    <R> void coordinate(long ringVersion, GroupRequest<R> request, IntConsumer written, Consumer<R> answer);

    /** The same for a client's change, whose answer is empty if it is late. Its client must then use a new connection. */
    <R> void change(long ringVersion, ClientsChange<R> change, Written written, Consumer<Optional<R>> answer);

    /** For a sender without a quota. */
    default <R> void coordinate(long ringVersion, GroupRequest<R> request, Consumer<R> answer) {
        coordinate(ringVersion, request, bytes -> {}, answer);
    }

    /** For a sender that names no ring. */
    default <R> void coordinate(GroupRequest<R> request, Consumer<R> answer) {
        coordinate(0, request, answer);
    }

    /** The groups that this node serves, or empty while some are on their way to it. */
    void listGroups(Consumer<Optional<GroupList>> answer);
}
