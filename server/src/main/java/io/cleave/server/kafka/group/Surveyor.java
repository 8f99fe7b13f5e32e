package io.cleave.server.kafka.group;

import io.cleave.core.access.Scope;
import io.cleave.core.group.Survey;
import io.cleave.core.group.roster.Subscription;
import io.cleave.core.listing.ListPage;
import io.cleave.core.listing.ListQuery;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.protocol.TopicResult;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.TopicAction;
import io.cleave.core.topic.TopicInfo;
import io.cleave.server.kafka.common.TopicDirectory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;

/** Carries out groups' {@link Survey}s: it asks the owners of named topics, and holds patterns against lists. Thread-safe. */
public final class Surveyor {
    private static final Duration TIME_FOR_NAMES = Duration.ofSeconds(3);
    private static final Duration TIME_FOR_A_LIST = Duration.ofSeconds(10);

    /** No further list is begun after this, so that the findings come before the group has given up on them. */
    private static final Duration TIME_FOR_PATTERNS = Duration.ofSeconds(15);

    /** For the size of a pattern times the characters that it is held against. */
    private static final long MAX_WORK = 1L << 30;

    private final TopicDirectory directory;
    private final Function<ListQuery, CompletableFuture<ListPage>> lister;
    private final Supplier<Table> tables;
    private final int maxNames;
    private final int maxNameBytes;

    /** Those that haven't begun, and so will have every topic that exists now. */
    private final Map<ListQuery, CompletableFuture<ListPage>> comingLists = new HashMap<>();

    private CompletableFuture<?> lastList = CompletableFuture.completedFuture(null);

    public Surveyor(
            TopicDirectory directory,
            Function<ListQuery, CompletableFuture<ListPage>> lister,
            Supplier<Table> tables,
            int maxNames,
            int maxNameBytes) {
        this.directory = directory;
        this.lister = lister;
        this.tables = tables;
        this.maxNames = Math.max(1, maxNames);
        this.maxNameBytes = maxNameBytes;
    }

    /** @param thread the caller's, which does the work */
    CompletableFuture<Survey.Findings> carryOut(String group, Survey survey, Executor thread) {
        var findings = new Survey.Findings(
                group, survey.ticket(), new HashMap<>(), new HashSet<>(), new HashMap<>(), new HashSet<>());
        List<Map.Entry<Integer, Subscription>> withPatterns =
                new ArrayList<>(survey.subscriptions().entrySet());
        withPatterns.removeIf(each -> each.getValue().pattern().isEmpty());
        // There may not be time for all.
        Collections.shuffle(withPatterns);
        long stopAtNanos = System.nanoTime() + TIME_FOR_PATTERNS.toNanos();
        CompletableFuture<Void> work = lookUpNames(survey, findings, thread);
        for (var each : withPatterns) {
            work = work.thenCompose(done -> System.nanoTime() - stopAtNanos < 0
                    ? match(each.getKey(), each.getValue(), findings, thread)
                    : CompletableFuture.completedFuture(null));
        }
        return work.thenApply(done -> findings);
    }

    private CompletableFuture<Void> lookUpNames(Survey survey, Survey.Findings findings, Executor thread) {
        List<TopicOrder> checks = survey.subscriptions().values().stream()
                .flatMap(each -> each.names().stream())
                .distinct()
                .map(name -> TopicOrder.of(TopicAction.CHECK, PartitionRef.named(name)))
                .toList();
        return directory
                .submitThroughFailover(checks, System.nanoTime() + TIME_FOR_NAMES.toNanos())
                .thenAcceptAsync(
                        results -> {
                            for (int i = 0; i < checks.size(); i++) {
                                note(checks.get(i).partition().topic(), results.get(i), findings);
                            }
                        },
                        thread);
    }

    private static void note(String name, TopicResult result, Survey.Findings findings) {
        if (result.outcome() == Outcome.NO_SUCH_TOPIC) {
            findings.missing().add(name);
        } else if (result.outcome() == Outcome.OK && result.found().partitions() > 0) {
            findings.existing().put(name, result.found());
        }
    }

    /** A pattern reaches into an unlisted family only if it begins with that family's prefix. */
    private CompletableFuture<Void> match(
            int number, Subscription subscription, Survey.Findings findings, Executor thread) {
        TopicPattern pattern = TopicPattern.of(subscription.pattern());
        String prefix = ListQuery.isLegalPrefix(pattern.prefix()) ? pattern.prefix() : "";
        ListQuery query = new ListQuery(prefix, ListQuery.START, maxNames, maxNameBytes, TIME_FOR_A_LIST)
                .within(new Scope(subscription.readable(), List.of(), List.of(), List.of(), List.of()))
                .without(tables.get().unlistedPrefixes().stream()
                        .filter(family -> !prefix.startsWith(family))
                        .toList());
        return list(query).thenAcceptAsync(page -> match(number, pattern, page, findings), thread);
    }

    private static void match(int number, TopicPattern pattern, ListPage page, Survey.Findings findings) {
        if (page.timedOut()) {
            return;
        }
        long characters =
                page.topics().stream().mapToLong(topic -> topic.name().length()).sum();
        if (page.next().isPresent() || characters * pattern.compiled().programSize() > MAX_WORK) {
            findings.tooWide().add(number);
            return;
        }
        Set<String> matches = new LinkedHashSet<>();
        for (TopicInfo topic : page.topics()) {
            if (topic.partitions() > 0 && pattern.compiled().matches(topic.name())) {
                matches.add(topic.name());
                findings.existing().put(topic.name(), topic);
            }
        }
        findings.matches().put(number, matches);
    }

    /** One at a time, with a rest as long as the last one took. */
    private synchronized CompletableFuture<ListPage> list(ListQuery query) {
        CompletableFuture<ListPage> page = comingLists.get(query);
        if (page != null) {
            return page;
        }
        long[] beganAtNanos = {0};
        page = lastList.thenComposeAsync(rested -> {
            synchronized (this) {
                comingLists.remove(query);
            }
            beganAtNanos[0] = System.nanoTime();
            return lister.apply(query);
        });
        comingLists.put(query, page);
        lastList = page.handle((listed, failure) -> System.nanoTime() - beganAtNanos[0])
                .thenCompose(tookNanos ->
                        new CompletableFuture<Boolean>().completeOnTimeout(true, tookNanos, TimeUnit.NANOSECONDS));
        return page;
    }
}
