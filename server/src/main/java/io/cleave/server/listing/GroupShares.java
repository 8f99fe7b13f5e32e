package io.cleave.server.listing;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimap;
import io.cleave.core.Bugs;
import io.cleave.core.Clock;
import io.cleave.core.group.GroupList;
import io.cleave.core.group.GroupResponse.Summary;
import io.cleave.core.listing.GroupListDuty;
import io.cleave.core.protocol.Directory;
import io.cleave.core.protocol.Directory.ListPromised.Promise;
import io.cleave.core.protocol.Network;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import io.cleave.server.peer.OwnerCalls;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's share of the list of groups that a stock client joins from all nodes' answers. It is no group if the
 * {@linkplain GroupListDuty lister} has just promised to give them all, and otherwise every group. Any thread may call it.
 */
public final class GroupShares {
    /** Rides out a failover. */
    public static final Duration PATIENCE = GroupListDuty.ONE_CALL;

    private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration PROMISE_TIMEOUT = Duration.ofSeconds(1);

    /** How often a node that needs the client to have asked the lister looks whether it has. They take a second. */
    private static final int MAX_LOOKS = 20;

    /** A client that asks the lister asks this node too, at once or just after that answer. */
    private static final Duration WAIT_FOR_TWIN = Duration.ofMillis(250);

    private final int self;
    private final Network network;
    private final Supplier<Table> tables;
    private final ScheduledExecutorService thread;
    private final GroupListDuty duty;
    private final SharedRuns<Optional<GroupList>> ownLists;
    private final GroupPages ownPages = new GroupPages();

    /** Says whether it has brought those pages up to date. */
    private final SharedRuns<Boolean> refreshes;

    private final SharedRuns<Optional<List<Summary>>> wholeLists;
    private final OwnerCalls<Directory.GroupsListed> pages;
    private final OwnerCalls<Promise> promises;
    private final Multimap<Long, Request> openByClient = HashMultimap.create();
    private boolean holdsPages;

    /** @param ownGroups asks the node for the groups that it holds. An answer also proves that the node hasn't been replaced. */
    public GroupShares(
            int self,
            Consumer<Consumer<Optional<GroupList>>> ownGroups,
            Network network,
            Clock clock,
            Supplier<Table> tables,
            ScheduledExecutorService thread) {
        this.self = self;
        this.network = network;
        this.tables = tables;
        this.thread = thread;
        duty = new GroupListDuty(self, clock);
        pages = new OwnerCalls<>(network);
        promises = new OwnerCalls<>(network);
        ownLists = new SharedRuns<>(answer -> ownGroups.accept(list -> onThread(() -> answer.accept(list))));
        refreshes = new SharedRuns<>(answer -> ownLists.ask(own -> {
            own.ifPresent(this::holdPages);
            answer.accept(own.isPresent());
        }));
        wholeLists = new SharedRuns<>(
                answer -> new GroupGathering(this::askForPage, tables, thread, answer).askForWhatIsLeft());
    }

    public void tableChanged() {
        table();
    }

    /**
     * @param client the same at every node for one client
     * @param answer is given nothing if there was no whole list in time, or the client has gone
     */
    public void find(long client, BooleanSupplier isAbandoned, Consumer<Optional<List<Summary>>> answer) {
        onThread(() -> new Request(client, isAbandoned, answer).begin());
    }

    public void receive(Address from, Directory message) {
        if (message instanceof Directory.ListGroups question) {
            onThread(() -> answerWithPage(question, page -> network.send(from, page)));
        } else if (message instanceof Directory.GroupsListed page) {
            pages.answered(page.id(), page);
        } else if (message instanceof Directory.WillYouList question) {
            onThread(() -> ownLists.ask(own -> network.send(
                    from,
                    new Directory.ListPromised(
                            question.id(),
                            own.isEmpty()
                                    ? Promise.NONE
                                    : duty.promiseTo(from, question.client(), question.listerJoinedAt(), table())))));
        } else if (message instanceof Directory.ListPromised promised) {
            promises.answered(promised.id(), promised.promise());
        }
    }

    private void answerWithPage(Directory.ListGroups question, Consumer<Directory.GroupsListed> answer) {
        if (ownPages.isContinuedBy(question)) {
            // Other work gets its turns between the pages.
            onThread(() -> answer.accept(ownPages.answer(question)));
        } else {
            refreshes.ask(isFresh -> answer.accept(isFresh ? ownPages.answer(question) : GroupPages.refusal(question)));
        }
    }

    private void holdPages(GroupList own) {
        ownPages.take(own);
        if (!holdsPages) {
            holdsPages = true;
            var unused = after(PATIENCE, () -> {
                holdsPages = false;
                ownPages.forget();
            });
        }
    }

    private void askForPage(int node, List<HashRange> ranges, Consumer<Optional<Directory.GroupsListed>> answer) {
        if (node == self) {
            answerWithPage(new Directory.ListGroups(0, ranges), page -> answer.accept(Optional.of(page)));
        } else {
            ask(pages, table().member(node), id -> new Directory.ListGroups(id, ranges), PAGE_TIMEOUT, answer);
        }
    }

    private <A> void ask(
            OwnerCalls<A> calls,
            @Nullable Member node,
            LongFunction<Directory> question,
            Duration timeout,
            Consumer<Optional<A>> answer) {
        if (node == null || !node.live()) {
            onThread(() -> answer.accept(Optional.empty()));
            return;
        }
        OwnerCalls<A>.Call call = calls.prepare(node, question);
        Future<?> timer = after(timeout, call::abandon);
        var unused = call.answer()
                .thenAccept(heard -> onThread(() -> {
                    timer.cancel(false);
                    answer.accept(heard);
                }))
                .exceptionally(Bugs::report);
        call.send();
    }

    /** The node may have a table of which this hasn't been told yet. */
    private synchronized Table table() {
        Table table = tables.get();
        duty.follow(table);
        return table;
    }

    private Future<?> after(Duration time, Runnable work) {
        return thread.schedule(Bugs.guarded(work), time.toNanos(), TimeUnit.NANOSECONDS);
    }

    private void onThread(Runnable work) {
        if (!thread.isShutdown()) {
            thread.execute(work);
        }
    }

    private final class Request {
        private final long client;
        private final BooleanSupplier isAbandoned;
        private final Consumer<Optional<List<Summary>>> answer;
        private final Future<?> deadline = after(PATIENCE, () -> end(Optional.empty(), false));
        private final Table whenAsked = table();
        private int looks;
        private boolean isExcused;
        private boolean isCounted;
        private boolean isOver;

        Request(long client, BooleanSupplier isAbandoned, Consumer<Optional<List<Summary>>> answer) {
            this.client = client;
            this.isAbandoned = isAbandoned;
            this.answer = answer;
            openByClient.put(client, this);
        }

        void begin() {
            if (isOver || isAbandoned.getAsBoolean()) {
                end(Optional.empty(), false);
                return;
            }
            unlessExcused(promise -> {
                if (promise == Promise.IF_ASKED && ++looks < MAX_LOOKS) {
                    beginAgain();
                } else {
                    // A lister that was silent may be back by the time that all owners have answered, or may have a
                    // successor.
                    wholeLists.ask(whole -> {
                        if (whole.isEmpty()) {
                            beginAgain();
                        } else {
                            unlessExcused(stillNone -> end(whole, true));
                        }
                    });
                }
            });
        }

        private void unlessExcused(Consumer<Promise> otherwise) {
            Table table = table();
            if (isOver) {
                return;
            }
            if (duty.isLister(table)) {
                duty.note(client, false, whenAsked);
                if (!isCounted) {
                    isCounted = true;
                    duty.countCall(client);
                }
                otherwise.accept(Promise.NONE);
                return;
            }
            Member lister = GroupListDuty.listerIn(table).orElse(null);
            long joinedAt = lister == null ? 0 : lister.incarnation().joinedAt();
            ask(promises, lister, id -> new Directory.WillYouList(id, client, joinedAt), PROMISE_TIMEOUT, heard -> {
                Promise promise = heard.orElse(Promise.NONE);
                if (!duty.isExcusedBy(promise)) {
                    otherwise.accept(promise);
                } else if (duty.hasStoodInForLister()) {
                    isExcused = true;
                    var unused = after(WAIT_FOR_TWIN, this::endOnceTwinsAreExcused);
                } else {
                    end(Optional.of(List.of()), false);
                }
            });
        }

        /** If more requests come under one name than the lister has had, nothing says which of them it was that asked there. */
        private void endOnceTwinsAreExcused() {
            if (isOver || openByClient.get(client).stream().allMatch(twin -> twin.isExcused)) {
                end(Optional.of(List.of()), false);
            } else {
                var unused = after(GroupGathering.RETRY_AFTER, this::endOnceTwinsAreExcused);
            }
        }

        private void beginAgain() {
            var unused = after(GroupGathering.RETRY_AFTER, this::begin);
        }

        private void end(Optional<List<Summary>> share, boolean isWhole) {
            if (isOver) {
                return;
            }
            isOver = true;
            deadline.cancel(false);
            duty.note(client, !isWhole || isAbandoned.getAsBoolean(), whenAsked);
            answer.accept(share);
            openByClient.remove(client, this);
            if (!isExcused) {
                List<Request> waiting = openByClient.get(client).stream()
                        .filter(twin -> twin.isExcused)
                        .toList();
                waiting.forEach(twin -> {
                    twin.isExcused = false;
                    wholeLists.ask(whole -> twin.end(whole, whole.isPresent()));
                });
            }
        }
    }
}
