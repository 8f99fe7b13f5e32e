package io.cleave.core.coordinator.admin;

import io.cleave.core.access.IdentityEdit;
import io.cleave.core.access.Token;
import io.cleave.core.coordinator.request.Basis;
import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.table.PastOrders;
import io.cleave.core.table.Table;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What orders an operator's request among the others. Two requests that share no subject can't undo each other, so they
 * may overlap freely. The names are stored in the table.
 *
 * @param set what the request decides
 * @param assumed what it only relies on
 */
record Subjects(List<String> set, List<String> assumed) {

    static Subjects of(OperatorRequest request) {
        if (request instanceof OperatorRequest.Start start) {
            String partition = start.partition() == OperatorRequest.BUSIEST ? "busiest" : "" + start.partition();
            return start.dryRun() ? setting() : setting("partition/" + partition);
        } else if (request instanceof OperatorRequest.Abort abort) {
            return setting("split/" + abort.split() + "/course");
        } else if (request instanceof OperatorRequest.Hold hold) {
            return setting("split/" + hold.split() + "/course");
        } else if (request instanceof OperatorRequest.SetPace pace) {
            return setting("split/" + pace.split() + "/pace");
        } else if (request instanceof OperatorRequest.Drain drain) {
            return setting(PastOrders.drainOf(drain.node()));
        } else if (request instanceof OperatorRequest.AcceptLoss loss) {
            return setting("node/" + loss.node() + "/loss");
        } else if (request instanceof OperatorRequest.SetPolicy) {
            return setting("policy");
        } else if (request instanceof OperatorRequest.Pin pin) {
            return setting("partition/" + pin.partition() + "/pin");
        } else if (request instanceof OperatorRequest.RaiseFormatLevel) {
            return setting("format");
        } else if (request instanceof OperatorRequest.SetRetention retention) {
            List<String> given = new ArrayList<>();
            addIfGiven(retention.ageMs(), "retention/age", given);
            addIfGiven(retention.maxBytes(), "retention/size", given);
            addIfGiven(retention.reclaimAfterMs(), "retention/reclaim", given);
            return new Subjects(List.copyOf(given), List.of());
        } else if (request instanceof OperatorRequest.AddFamily add) {
            return setting("family/" + add.family().prefix());
        } else if (request instanceof OperatorRequest.RemoveFamily remove) {
            return setting("family/" + remove.prefix());
        } else if (request instanceof OperatorRequest.AddToken add) {
            return setting(name(add.token()));
        } else if (request instanceof OperatorRequest.RevokeToken revoke) {
            return setting(name(revoke.token()));
        } else if (request instanceof OperatorRequest.LimitToken limit) {
            String token = name(limit.token());
            List<String> given = new ArrayList<>();
            addIfGiven(limit.scope(), token + "/scope", given);
            addIfGiven(limit.writeBytesPerSecond(), token + "/write", given);
            addIfGiven(limit.readBytesPerSecond(), token + "/read", given);
            addIfGiven(limit.topics(), token + "/topics", given);
            if (!limit.identities().equals(IdentityEdit.NONE)) {
                given.add(token + "/identities");
            }
            return new Subjects(List.copyOf(given), List.of(token));
        }
        throw new IllegalArgumentException("nothing orders " + request.getClass());
    }

    static Subjects ofPartition(long id) {
        return setting("partition/" + id);
    }

    /** A basis that is ahead of the table comes from a history that has been given up, or from another cluster. */
    boolean orderedSince(Basis basis, Table table) {
        return basis.tableVersion() > table.version()
                || table.pastOrders().anyAfter(basis.tableVersion(), set)
                || table.pastOrders().anyAfter(basis.tableVersion(), assumed);
    }

    boolean everOrdered(Table table) {
        return orderedSince(Basis.of(0), table);
    }

    /** Those of the set that an older order could still change. */
    List<String> notOrderedSince(Basis basis, Table table) {
        return set.stream()
                .filter(subject -> !table.pastOrders().anyAfter(basis.tableVersion(), List.of(subject)))
                .toList();
    }

    private static Subjects setting(String... subjects) {
        return new Subjects(List.of(subjects), List.of());
    }

    private static String name(Token token) {
        return "token/" + token.name();
    }

    private static void addIfGiven(@Nullable Object value, String subject, List<String> subjects) {
        if (value != null) {
            subjects.add(subject);
        }
    }
}
