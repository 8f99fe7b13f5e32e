package io.cleave.core.node.serve;

import io.cleave.core.access.Scope;
import io.cleave.core.item.ItemView;
import io.cleave.core.node.state.LocalPartition;
import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.protocol.Directory;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.topic.Topic;
import io.cleave.core.topic.TopicInfo;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Predicate;

/**
 * An owner's part in listing topics. It scans one short slice in each step of the node's thread, so that appends are
 * served in between however many processes are listing.
 */
public final class NameScanner {
    private static final int MAX_QUEUED = 256;

    /** Askers repeat themselves, so their answers would pile up behind a stalled log. */
    private static final long STALLED_NANOS = Duration.ofSeconds(1).toNanos();

    private record Asked(Address from, Directory.ListTopics question, long atNanos) {}

    private final OwnerState state;
    private final NodeEnvironment environment;
    private final GroupRequestHandler groups;
    private final int topicsPerSlice;
    private final Queue<Asked> queue = new ArrayDeque<>();
    private int unanswered;

    public NameScanner(OwnerState state, NodeEnvironment environment, GroupRequestHandler groups, int topicsPerSlice) {
        this.groups = groups;
        this.state = state;
        this.environment = environment;
        this.topicsPerSlice = topicsPerSlice;
    }

    public void receive(Address from, Directory.ListTopics question) {
        if (unanswered < MAX_QUEUED && state.log.stalledNanos() <= STALLED_NANOS) {
            unanswered++;
            queue.add(new Asked(from, question, environment.clock().nanos()));
        } else {
            environment.network().send(from, question.refusal());
        }
    }

    public boolean hasWork() {
        return !queue.isEmpty();
    }

    public void step() {
        Asked asked = queue.poll();
        if (asked == null) {
            return;
        }
        Directory.ListTopics question = asked.question();
        LocalPartition local = state.partitionOf(question.range().first());
        if (local == null || !local.isServing()) {
            answer(asked, question.refusal());
            return;
        }
        Directory.Listed slice = scan(question, local.partition().range().last());
        // A deposed owner doesn't know that it is, but its log takes no more writes, so it can't vouch for the slice.
        state.log.confirmAfter(asked.atNanos());
        state.log.afterDurable(() -> answer(asked, slice), () -> answer(asked, question.refusal()));
    }

    private Directory.Listed scan(Directory.ListTopics question, long lastHeld) {
        long first = question.range().first();
        HashRange held = new HashRange(first, Math.min(question.range().last(), lastHeld));
        if (question.reader() != null) {
            return new ReadersTopics(question, question.reader(), groups).scan(state.topics, held);
        }
        Matches matches = new Matches(question);
        long last = state.topics.skimListed(held, question.excluded(), matches);
        return new Directory.Listed(question.id(), new HashRange(first, last), matches.topics);
    }

    private void answer(Asked asked, Directory answer) {
        unanswered--;
        environment.network().send(asked.from(), answer);
    }

    private final class Matches implements Predicate<ItemView> {
        final List<TopicInfo> topics = new ArrayList<>();
        private final Directory.ListTopics question;
        private int visited;
        private int bytes;

        Matches(Directory.ListTopics question) {
            this.question = question;
        }

        @Override
        public boolean test(ItemView view) {
            String name = view.isTopic() ? view.name() : null;
            boolean mayBeMember = !(view.unlessPacked() instanceof Topic topic)
                    || topic.settings().mayBeMember();
            if (name != null && mayBeMember && Scope.matches(question.excluded(), name)) {
                view.markUnlisted();
            } else if (name != null
                    && Scope.matches(question.prefixes(), name)
                    && view.item() instanceof Topic topic
                    && topic.partition() == 0
                    && topic.partitioning().isPublished()) {
                topics.add(topic.info());
                bytes += topic.name().length();
            }
            return ++visited < topicsPerSlice
                    && topics.size() < question.limit()
                    && bytes + TopicNames.MAX_LENGTH <= Directory.Listed.MAX_BYTES;
        }
    }
}
