package io.cleave.server.admin;

import io.cleave.core.coordinator.request.OperatorAnswer;
import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.coordinator.state.Overview;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.table.Family;
import io.cleave.core.table.Table;
import io.cleave.server.admin.api.AdminException;
import io.cleave.server.admin.api.FamilyRemoval;
import io.cleave.server.admin.api.FamilyView;
import io.cleave.server.admin.api.Json;
import io.cleave.server.admin.http.HttpCall;
import io.cleave.server.kafka.common.TopicIds;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** Shows, declares and removes families of topics. Every answer lists all of them. */
final class FamilyApi {
    private static final int LOOKS_AT_NODES = 50;
    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(50);

    private final LeaseHolder leaseHolder;

    FamilyApi(LeaseHolder leaseHolder) {
        this.leaseHolder = leaseHolder;
    }

    List<FamilyView> list() {
        Table table = leaseHolder.overview().table();
        return views(table.familyEntries().stream()
                .filter(entry -> entry.concernsMembers(table.retention()))
                .toList());
    }

    List<FamilyView> add(HttpCall call) {
        FamilyView order = Json.read(call.body(), FamilyView.class);
        Family family = new Family(legal(order.prefix()), order.unlisted(), feedOf(order));
        List<FamilyView> all = ask(
                new OperatorRequest.AddFamily(
                        family, retentionOf(order), order.deleteEmptyAfterMs(), order.confirm(), call.caller()),
                call);
        family.feed().ifPresent(this::awaitNodes);
        return all;
    }

    List<FamilyView> remove(HttpCall call) {
        FamilyRemoval order = Json.read(call.body(), FamilyRemoval.class);
        return ask(new OperatorRequest.RemoveFamily(legal(order.prefix()), order.confirm(), call.caller()), call);
    }

    private List<FamilyView> ask(OperatorRequest request, HttpCall call) {
        return views(((OperatorAnswer.OfFamilies) leaseHolder.ask(request, call)).families());
    }

    /** An owner that hasn't heard of the feed would let a member be deleted before its records were copied. */
    private void awaitNodes(Family.Feed feed) {
        long declaredBy = Long.MAX_VALUE;
        for (int look = 0; look < LOOKS_AT_NODES; look++) {
            Overview overview = leaseHolder.overviewAfterChange();
            Table table = overview.table();
            if (table.families().stream().anyMatch(family -> family.feed().equals(Optional.of(feed)))) {
                declaredBy = Math.min(declaredBy, table.version());
            }
            if (declaredBy <= table.version() && overview.allWhoCanWriteKnow(declaredBy)) {
                return;
            }
            LockSupport.parkNanos(BETWEEN_LOOKS.toNanos());
        }
        throw AdminException.unavailable(
                "the feed is declared, but a node that hasn't heard of it may still serve; repeat the request, or see 'cleave status'");
    }

    private static Optional<Family.Feed> feedOf(FamilyView order) {
        if (order.feedId() == null && order.feedPartitions() == 0) {
            return Optional.empty();
        }
        String name = Family.feedName(order.prefix());
        AdminException refusal = AdminException.invalid("'feedId' must be the id of the topic " + name);
        try {
            PartitionRef first = TopicIds.identified(Uuid.fromString(String.valueOf(order.feedId())), 0);
            if (first.hash() != PartitionRef.named(name).hash()) {
                throw refusal;
            }
            return Optional.of(new Family.Feed(first.life(), order.feedPartitions()));
        } catch (IllegalArgumentException e) {
            throw refusal;
        }
    }

    private static @Nullable Long retentionOf(FamilyView order) {
        return Objects.equals(order.retentionMs(), FamilyView.FOR_EVER)
                ? Long.valueOf(Family.Members.FOR_EVER)
                : order.retentionMs();
    }

    private static @Nullable Long shown(long timeMs) {
        if (timeMs == Family.Members.UNSET) {
            return null;
        }
        return timeMs == Family.Members.FOR_EVER ? FamilyView.FOR_EVER : timeMs;
    }

    private static String legal(@Nullable String prefix) {
        if (prefix == null || !TopicNames.isLegal(prefix)) {
            throw AdminException.invalid("give 'prefix', which must be the start of a topic's name, and not empty");
        }
        return prefix;
    }

    private static List<FamilyView> views(List<Family> families) {
        return families.stream()
                .map(family -> new FamilyView(
                        family.prefix(),
                        family.unlisted(),
                        family.feed().isEmpty()
                                ? null
                                : TopicIds.uuidOf(family.feedPartition(0)).toString(),
                        family.feedPartitions(),
                        shown(family.members().retentionMs()),
                        shown(family.members().deleteEmptyAfterMs()),
                        shown(family.notes().carrierRetentionMs()),
                        false))
                .toList();
    }
}
