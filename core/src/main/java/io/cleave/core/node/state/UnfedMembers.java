package io.cleave.core.node.state;

import io.cleave.core.lifecycle.Losses;
import io.cleave.core.table.Family;
import io.cleave.core.table.Table;
import io.cleave.core.topic.FedOffset;
import io.cleave.core.topic.StoredBatch;
import io.cleave.core.topic.Topic;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Which of an incarnation's topics have records that their family's feed lacks. It is rebuilt by a sweep, and never stored. */
public final class UnfedMembers {
    /** By how much a feed may fall behind on one node before that family's appends are refused. */
    private static final long MAX_BACKLOG_BYTES = 256 << 20;

    /** At most 8,192 members. */
    private static final long BRIEF_BACKLOG_BYTES = 4 << 20;

    private static final class Feed {
        final Family family;
        final long life;
        final @Nullable UnfedQueue[] queues;
        long backlogBytes;

        Feed(Family family) {
            this.family = family;
            life = family.feedLife();
            queues = new UnfedQueue[family.feedPartitions()];
        }

        boolean lags() {
            return backlogBytes > MAX_BACKLOG_BYTES;
        }

        /** Slices of the ring would send a hot range to one partition, which can't be split. */
        UnfedQueue queueOf(Topic member) {
            int index = Math.floorMod(member.hash(), queues.length);
            UnfedQueue queue = queues[index];
            if (queue == null) {
                queue = new UnfedQueue(family.feedPartition(index), bytes -> backlogBytes += bytes);
                queues[index] = queue;
            }
            return queue;
        }
    }

    /** Those that were empty and have got a member. The caller takes them out. */
    public final Set<UnfedQueue> woken = new LinkedHashSet<>();

    /** Members that had records when they were enrolled. They aren't fed until the caller has found their starts, and taken them out. */
    public final Set<Topic> newcomers = new LinkedHashSet<>();

    public final BatchesInHand inHand = new BatchesInHand();

    private final OwnerState state;
    private List<Feed> feeds = List.of();
    private int generation;

    UnfedMembers(OwnerState state) {
        this.state = state;
    }

    /** @param afterLoss whether the table has had one of the {@link Losses} since the last call */
    void follow(Table table, boolean afterLoss) {
        List<Family> fed = table.families().stream()
                .filter(family -> family.feed().isPresent())
                .toList();
        if (afterLoss || !fed.equals(feeds.stream().map(feed -> feed.family).toList())) {
            feeds = fed.stream().map(Feed::new).toList();
            woken.clear();
            inHand.clear();
            generation++;
        }
    }

    public boolean hasFeeds() {
        return !feeds.isEmpty();
    }

    /** When it changes, all earlier queues are void. */
    public int generation() {
        return generation;
    }

    /** For any topic, before something is added to it. Says whether a feed will copy that. */
    public boolean appending(Topic topic, int bytes, long nowNanos) {
        Feed feed = feedOf(topic);
        if (feed != null) {
            enqueue(topic, feed, bytes, nowNanos);
        }
        return feed != null;
    }

    /** For a member's batch that has just been stored. If its next offer will come soon, it isn't packed until then. */
    public void keepInHand(Topic member, StoredBatch batch) {
        inHand.add(member.ref(), batch);
        Feed feed = feedOf(member);
        if (feed != null
                && feed.backlogBytes < BRIEF_BACKLOG_BYTES
                && !feed.queueOf(member).feedIsMissing()) {
            enrolled(member, feed).beginCopy();
        }
    }

    /** For any topic that is served here. */
    public void lookAt(Topic topic, long nowNanos) {
        Feed feed = topic.end() == 0 ? null : feedOf(topic);
        if (feed != null && enrolled(topic, feed).fedTo() < topic.end()) {
            enqueue(topic, feed, 0, nowNanos);
        }
    }

    /** Null unless the topic has a feed. */
    public @Nullable UnfedQueue queueOf(Topic topic) {
        Feed feed = feedOf(topic);
        return feed == null ? null : feed.queueOf(topic);
    }

    /** For any topic that is served here, before it loses records. */
    public void enrol(Topic topic) {
        Feed feed = topic.end() == 0 ? null : feedOf(topic);
        if (feed != null) {
            enrolled(topic, feed);
        }
    }

    /** For any topic that is served here, after it may have lost records. */
    public void letGoIfUnfed(Topic topic) {
        Feed feed = feedOf(topic);
        if ((feed == null || feed.queueOf(topic).feedIsMissing()) && FedOffset.letGo(topic, state.log)) {
            state.topics.put(topic, state.log.stamp());
        }
    }

    /** For a topic that has been {@linkplain #lookAt looked at}: whether its deletion must wait. */
    public boolean owes(Topic topic) {
        Feed feed = feedOf(topic);
        FedOffset fed = feed == null ? null : FedOffset.of(topic, feed.life);
        return feed != null
                && fed != null
                && fed.fedTo() < topic.end()
                && !feed.queueOf(topic).feedIsMissing();
    }

    /** Whether the topic has a feed that is younger than some of its records, and so may have passed over deleted ones. */
    public boolean mayHavePassedOver(Topic topic) {
        Feed feed = feedOf(topic);
        return feed != null
                && !feed.queueOf(topic).feedIsMissing()
                && enrolled(topic, feed).owedFrom() > 0;
    }

    /** Whether its appends must wait. */
    public boolean holdsBack(String topic) {
        for (int i = 0; i < feeds.size(); i++) {
            if (feeds.get(i).lags() && topic.startsWith(feeds.get(i).family.prefix())) {
                return true;
            }
        }
        return false;
    }

    public Optional<Family> heldBack() {
        return feeds.stream().filter(Feed::lags).map(feed -> feed.family).findFirst();
    }

    private @Nullable Feed feedOf(Topic topic) {
        for (int i = 0; i < feeds.size(); i++) {
            if (topic.name().startsWith(feeds.get(i).family.prefix())) {
                return topic.settings().mayBeMember() ? feeds.get(i) : null;
            }
        }
        return null;
    }

    private FedOffset enrolled(Topic topic, Feed feed) {
        FedOffset fed = FedOffset.of(topic, feed.life);
        if (fed == null) {
            fed = FedOffset.enrol(topic, feed.life, state.log);
            if (topic.mayHaveRecords()) {
                fed.setAwaitsStart(true);
                newcomers.add(topic);
            }
            state.topics.put(topic, state.log.stamp());
        }
        return fed;
    }

    private void enqueue(Topic topic, Feed feed, int bytes, long nowNanos) {
        FedOffset fed = enrolled(topic, feed);
        UnfedQueue queue = feed.queueOf(topic);
        if (queue.places().isEmpty()) {
            woken.add(queue);
        }
        if (!queue.feedIsMissing()) {
            // An earlier owner, or an earlier table's queues, may have counted a backlog.
            long earlier = fed.fedTo() == topic.end() || queue.has(topic.hash()) ? 0 : fed.estimatedBacklogBytes(topic);
            queue.add(topic.hash(), earlier + bytes, nowNanos);
        }
    }
}
