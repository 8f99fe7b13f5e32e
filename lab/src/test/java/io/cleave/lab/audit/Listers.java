package io.cleave.lab.audit;

import io.cleave.client.CleaveClient;
import io.cleave.client.TopicListPage;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.server.admin.api.AdminClient;
import io.cleave.server.admin.api.AdminException;
import io.cleave.server.admin.api.TopicListView;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.Admin;

/** Lists all topics in every way there is. A list may fail, but one that doesn't must be whole and true. */
final class Listers {
    /** Every name that the audit uses. */
    private static final Pattern KNOWN = Pattern.compile(
            "(hot|warm|cold|bulky|mortal|advice|raced-\\d+|deleter\\d|admin\\d|parted\\d|edited\\d|single\\d|brief|tenant)-\\d+|crowd.*");

    private static final int REST_MS = 700;

    private final Evidence evidence;

    Listers(Evidence evidence) {
        this.evidence = evidence;
    }

    void start(Workers workers, LocalCluster cluster, OwnClients own, List<StockClients> stock) throws IOException {
        CleaveClient client = own.connect("lister", OwnClients.PATIENT);
        repeat(workers, "client", () -> pageThrough(client));
        AdminClient admin = cluster.admin(Duration.ofSeconds(3));
        repeat(workers, "admin-api", () -> pageThrough(admin));
        for (int i = 0; i < stock.size(); i++) {
            Admin kafka = Admin.create(stock.get(i).settings());
            repeat(workers, "kafka-" + i, () -> kafka.listTopics().names().get());
        }
    }

    private void repeat(Workers workers, String lister, Callable<Collection<String>> list) {
        workers.repeat("lister-" + lister, REST_MS, () -> {
            Set<String> deletedBefore = Set.copyOf(evidence.deleted);
            try {
                check(lister, list.call(), deletedBefore);
                evidence.lists.add(lister);
            } catch (AdminException | ExecutionException failed) {
                evidence.lists.add(lister + " failed");
            }
        });
    }

    void check(String lister, Collection<String> names, Set<String> deletedBefore) {
        Set<String> distinct = new HashSet<>(names);
        if (distinct.size() < names.size()) {
            evidence.complain("listed twice: %d names, says %s".formatted(names.size() - distinct.size(), lister));
        }
        complainOfAny(
                "not listed",
                lister,
                ValueSource.COLD.stream()
                        .filter(topic -> !distinct.contains(topic))
                        .toList());
        complainOfAny(
                "listed though deleted",
                lister,
                names.stream().filter(deletedBefore::contains).toList());
        complainOfAny(
                "invented name",
                lister,
                names.stream().filter(KNOWN.asMatchPredicate().negate()).toList());
    }

    private void complainOfAny(String kind, String lister, List<String> topics) {
        if (!topics.isEmpty()) {
            evidence.complain("%s: %s and %d more, says %s".formatted(kind, topics.get(0), topics.size() - 1, lister));
        }
    }

    private static List<String> pageThrough(CleaveClient client) {
        TopicListPage page = client.listTopics("").join();
        List<String> names = new ArrayList<>(page.names());
        while (page.next().isPresent()) {
            page = client.listTopics("", page.next().get()).join();
            names.addAll(page.names());
        }
        return names;
    }

    private static List<String> pageThrough(AdminClient admin) {
        List<String> names = new ArrayList<>();
        String cursor = "";
        do {
            TopicListView page = admin.topics("", cursor);
            names.addAll(page.topics());
            cursor = page.next();
        } while (!cursor.isEmpty());
        return names;
    }
}
