package io.cleave.server.kafka.api;

import io.cleave.core.access.Permission;
import io.cleave.core.access.Scope;
import io.cleave.core.listing.ListQuery;
import io.cleave.core.protocol.Reader;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.protocol.TopicResult;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.TopicAction;
import io.cleave.core.topic.TopicInfo;
import io.cleave.server.kafka.clients.Client;
import io.cleave.server.kafka.common.TopicDirectory;
import io.cleave.server.kafka.wire.KafkaRequest;
import io.cleave.server.listing.TopicLister;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Finds the members of unlisted families to which a client subscribes, so that its own list of topics can have them. It asks the groups'
 * owners, since the client may never have named them to this node.
 */
record SubscribedMembers(TopicLister lister, TopicDirectory directory) {
    record Subscriber(KafkaRequest.Origin client, Scope scope) {}

    /** Gives nothing if an owner hasn't answered in time. If they are more than a list may have, it gives only so many. */
    CompletableFuture<Optional<List<TopicInfo>>> of(Subscriber subscriber, ListQuery listing) {
        Reader reader = new Reader(subscriber.client.host(), subscriber.client.clientId(), subscriber.scope.groups());
        long deadlineNanos = System.nanoTime() + listing.timeout().toNanos();
        return lister.list(listing.excludedButReadBy(reader))
                // Its group's owner may see it at another address.
                .thenCompose(page -> page.timedOut() || !page.names().isEmpty() || Client.isDefaultId(reader.clientId())
                        ? CompletableFuture.completedFuture(page)
                        : lister.list(listing.excludedButReadBy(reader.atAnyHost())))
                .thenCompose(page -> page.timedOut()
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : lookUp(page.names(), subscriber.scope, deadlineNanos));
    }

    private CompletableFuture<Optional<List<TopicInfo>>> lookUp(List<String> names, Scope scope, long deadlineNanos) {
        List<TopicOrder> checks = names.stream()
                .distinct()
                .filter(name -> scope.permits(Permission.DESCRIBE, name))
                .map(name -> TopicOrder.of(TopicAction.CHECK, PartitionRef.named(name)))
                .toList();
        if (checks.isEmpty()) {
            return CompletableFuture.completedFuture(Optional.of(List.of()));
        }
        return directory
                .submitThroughFailover(checks, deadlineNanos)
                .thenApply(results -> results.stream().allMatch(TopicResult::isDecided)
                        ? Optional.of(results.stream()
                                .filter(result -> result.outcome() == Outcome.OK)
                                .map(TopicResult::found)
                                .toList())
                        : Optional.empty());
    }
}
