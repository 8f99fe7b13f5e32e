package io.cleave.lab.interop;

import static org.awaitility.Awaitility.await;

import io.cleave.lab.Needs;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.kafka.Stock;
import io.cleave.server.admin.api.NodeView;
import io.cleave.server.config.Setting;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.ToIntFunction;
import org.junit.jupiter.api.Assertions;

/** Runs {@link Script}s against a real Kafka, against nodes and against a gateway, all at once, and compares the answers. */
final class Oracle {
    /** Begins every name that a script uses. */
    static final String PREFIX = "session";

    private record Comparison(Script script, Session kafka, Map<Via, Session> cleave) {}

    private interface Part {
        void run(Script script, Session session) throws Exception;
    }

    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final List<Comparison> comparisons = new ArrayList<>();
    private final List<Session> sessions = new ArrayList<>();

    private Oracle() {}

    static void compare(Path folder, List<Script> scripts) throws Exception {
        Needs.interop();
        Oracle oracle = new Oracle();
        oracle.run(folder, scripts);
        List<String> surprises = new ArrayList<>();
        oracle.comparisons.forEach(comparison -> surprises.addAll(surprisesIn(comparison)));
        Assertions.assertTrue(surprises.isEmpty(), () -> "\n" + String.join("\n", surprises));
    }

    private void run(Path folder, List<Script> scripts) throws Exception {
        // The scripts' single requests aren't repeated, so a busy machine mustn't cause failovers of its own.
        ClusterSpec spec =
                ClusterSpec.ofNodes(4).withStoreMembers(1).withPartitions(1).with(Setting.NODE_TIMEOUT, "10m");
        try (RealKafka kafka = new RealKafka(folder.resolve("kafka"), "");
                Stock cleave = new Stock(LocalCluster.start(folder.resolve("cleave"), spec))) {
            cleave.cluster().startGateway();
            for (Script script : scripts) {
                Map<Via, Session> viaEach = new EnumMap<>(Via.class);
                for (Via via : Via.values()) {
                    viaEach.put(via, newSession(via.servers(cleave.cluster()), cleave::ownerOf));
                }
                comparisons.add(new Comparison(script, newSession(kafka.servers(), topic -> 1), viaEach));
            }

            try {
                runEverywhere(Script::before);
                splitAndKill(cleave);
                runEverywhere(Script::after);
            } finally {
                threads.shutdownNow();
                sessions.forEach(Session::close);
            }
        }
    }

    private Session newSession(String servers, ToIntFunction<String> ownerOf) {
        Session session = new Session(servers, ownerOf, "%s%02d-".formatted(PREFIX, sessions.size()));
        sessions.add(session);
        return session;
    }

    private void runEverywhere(Part part) throws Exception {
        List<Callable<Session>> runs = new ArrayList<>();
        for (Comparison comparison : comparisons) {
            List<Session> all = new ArrayList<>(comparison.cleave().values());
            all.add(comparison.kafka());
            all.forEach(session -> runs.add(() -> {
                part.run(comparison.script(), session);
                return session;
            }));
        }
        for (Future<Session> run : threads.invokeAll(runs)) {
            run.get();
        }
    }

    /** The cluster has one routing partition, so everything changes its owner: half in the split and half by the kill. */
    private static void splitAndKill(Stock cleave) {
        var source = cleave.cluster().node(cleave.ownerOf("any"));
        cleave.cutOver(cleave.splitUpToCutover("any"));
        List<String> before = incarnationsOf(cleave);
        source.kill();
        source.start();
        // The status looks healthy until the lease holder has noticed the kill.
        await().atMost(Stock.TIMEOUT).until(() -> !incarnationsOf(cleave).equals(before));
        cleave.cluster().awaitServing();
    }

    private static List<String> incarnationsOf(Stock cleave) {
        return cleave.cluster().admin().status().nodes().stream()
                .map(NodeView::incarnation)
                .toList();
    }

    /** The answers that differ without being meant to, and the differences that are listed in vain. */
    private static List<String> surprisesIn(Comparison comparison) {
        List<Difference> listed = comparison.script().differences();
        Set<Difference> seen = new HashSet<>();
        List<String> surprises = new ArrayList<>();
        Set<String> questions = new LinkedHashSet<>(comparison.kafka().questions());
        comparison.cleave().values().forEach(session -> questions.addAll(session.questions()));
        for (String question : questions) {
            String kafkas = comparison.kafka().answerTo(question);
            System.out.printf("%s -> %s%n", question, kafkas);
            comparison.cleave().forEach((via, session) -> {
                Optional<Difference> difference = listed.stream()
                        .filter(each -> each.covers(question, via))
                        .findFirst();
                String expected = difference.map(Difference::answer).orElse(kafkas);
                if (!expected.equals(kafkas)) {
                    seen.add(difference.orElseThrow());
                }
                if (!expected.equals(session.answerTo(question))) {
                    surprises.add("%s: Kafka said <%s>, and Cleave via %s <%s>%s"
                            .formatted(
                                    question,
                                    kafkas,
                                    via,
                                    session.answerTo(question),
                                    difference.isPresent() ? " instead of <" + expected + ">" : ""));
                }
            });
        }
        comparison.script().kafkasAnswers().forEach((question, expected) -> {
            if (!comparison.kafka().answerTo(question).equals(expected)) {
                surprises.add("%s: Kafka said <%s> instead of <%s>"
                        .formatted(question, comparison.kafka().answerTo(question), expected));
            }
        });
        listed.stream()
                .filter(difference -> !seen.contains(difference))
                .forEach(difference -> surprises.add("Kafka doesn't differ from " + difference));
        return surprises;
    }
}
