package io.cleave.core.protocol;

import io.cleave.core.access.Token;
import io.cleave.core.load.Heaviest;
import io.cleave.core.load.Load;
import io.cleave.core.load.NamedLoad;
import io.cleave.core.log.DiskUsage;
import io.cleave.core.log.ExpiryWish;
import io.cleave.core.metrics.PartitionLatency;
import io.cleave.core.metrics.Timings;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.topic.TopicMemory;
import java.util.List;

/** Between a node and the coordinator. None of these is a command: nodes act only on the committed table. */
public sealed interface Control extends Message {
    /**
     * Repeated by a node without an incarnation until the table lists a member with this {@code run}.
     *
     * @param replaces the node's incarnation in the table that it saw, or {@code NONE}. A request that names another
     *     is stale, and is only told to look at the current version.
     */
    record Join(NodeInfo info, long run, Incarnation replaces) implements Control {}

    /** Takes a join's place while the table lists a live node of an older build. Earlier lease holders, who would mix them, drop it. */
    record JoinAfterOlderBuilds(Join join) implements Control {}

    /** Tells a node why its request to join is not granted yet, for its own log. It goes on asking. */
    record JoinDeferred(String why) implements Control {}

    /**
     * Sent several times a second, and at once when a copy catches up or an adoption becomes durable.
     *
     * @param writable whether its log has taken a write yet, which makes it fit to be given partitions
     * @param logStalledMs for how long its log has had writes waiting and made none durable
     * @param loads the partitions that it serves; sent about once a second, and otherwise empty
     * @param heaviest sent with the loads
     * @param latencies sent with the loads, for the partitions that had appends
     * @param adoptions durable, and not yet recorded in the table that the node has
     * @param following whose log it has been told to {@link Follow}, or {@code NONE}
     * @param machineBusyPercent how much of its machine's CPU was lately in use, by anything; 0 if that is unknown
     */
    record Heartbeat(
            Incarnation from,
            long tableVersion,
            long ringVersion,
            boolean writable,
            long logStalledMs,
            List<PartitionLoad> loads,
            Heaviest heaviest,
            List<PartitionLatency> latencies,
            List<Adoption> adoptions,
            List<CopyProgress> copies,
            TopicMemory memory,
            Storage storage,
            Incarnation following,
            int machineBusyPercent,
            Timings timings)
            implements Control {}

    /**
     * @param disk of the node's own bookie
     * @param refusingAppends whether too few of the disks that its log could use have room
     * @param laggingNodes whose copies of the ledger that it is writing lack entries
     */
    record Storage(DiskUsage disk, boolean refusingAppends, List<Integer> laggingNodes) {
        public static final Storage UNKNOWN = new Storage(DiskUsage.UNKNOWN, false, List.of());
    }

    /**
     * @param topics with its groups, since a split must copy both
     * @param heapBytes about how much memory its topics take
     * @param busiest its busiest topic or group in the last second, with an empty name if it was idle
     */
    record PartitionLoad(long partition, long topics, long groups, long heapBytes, Load load, NamedLoad busiest) {}

    record Adoption(long partition, long epoch, long pauseMicros) {}

    /**
     * @param copied topics whose first copy is durable in the destination's log
     * @param steps grows whenever the copy gets anything from the source, and while it waits only for its pace. An heir's
     *     changes whenever it has replayed or rewritten more of a closed log
     * @param caughtUp whether so little is left that cutover may be committed
     * @param failedReads for an heir, how often it has failed to read the logs that it still needs
     * @param lackingBytes about what the partition takes, if its heir has found that it has no memory for it
     * @param failure why an heir's last read of a log that it still needs has failed, or nothing
     * @param awaitsSeal whether a new owner has read its source's log, and lacks only that one's seal
     * @param serving whether it serves already, and is rewriting the partition's topics
     */
    record CopyProgress(
            long partition,
            long copied,
            long steps,
            boolean caughtUp,
            long failedReads,
            long lackingBytes,
            String failure,
            boolean awaitsSeal,
            boolean serving) {
        public CopyProgress(
                long partition,
                long copied,
                long steps,
                boolean caughtUp,
                long failedReads,
                long lackingBytes,
                String failure) {
            this(partition, copied, steps, caughtUp, failedReads, lackingBytes, failure, false, false);
        }

        public CopyProgress(
                long partition, long copied, long steps, boolean caughtUp, long failedReads, long lackingBytes) {
            this(partition, copied, steps, caughtUp, failedReads, lackingBytes, "");
        }

        public CopyProgress(long partition, long copied, long steps, boolean caughtUp) {
            this(partition, copied, steps, caughtUp, 0, 0);
        }
    }

    /**
     * Says that {@code version} concerns the receiver, who fetches it from the sender if it is behind. It is also the
     * answer to every heartbeat and request to join.
     *
     * @param nodeTimeoutMs how long the sender lets a node be silent, which sets the pace of heartbeats
     * @param meanAppends what the live nodes take in a second, on average; 0 if that is unknown
     * @param slowNodes those that cause waits at present, in order, which shouldn't be chosen for anything
     * @param wholeCopies how many the cluster's worst record has, and at least 1; 0 if that is unknown
     */
    record LookAt(
            long fence, long version, long nodeTimeoutMs, long meanAppends, List<Integer> slowNodes, int wholeCopies)
            implements Control {
        private static final int HEARTBEATS_PER_TIMEOUT = 5;
        private static final long FASTEST_HEARTBEAT_MS = 40;
        private static final long SLOWEST_HEARTBEAT_MS = 1000;

        public LookAt(long fence, long version, long nodeTimeoutMs, long meanAppends, List<Integer> slowNodes) {
            this(fence, version, nodeTimeoutMs, meanAppends, slowNodes, 0);
        }

        public LookAt withWholeCopies(int copies) {
            return new LookAt(fence, version, nodeTimeoutMs, meanAppends, slowNodes, copies);
        }

        public static long heartbeatMsFor(long nodeTimeoutMs) {
            return Math.max(
                    FASTEST_HEARTBEAT_MS, Math.min(SLOWEST_HEARTBEAT_MS, nodeTimeoutMs / HEARTBEATS_PER_TIMEOUT));
        }
    }

    /**
     * Tells a likely heir that {@code suspect} has gone quiet. Reading its log does no harm, so this needs no fence.
     *
     * @param ranges what the receiver would get from that log
     */
    record Suspected(Incarnation suspect, List<HashRange> ranges) implements Control {}

    /**
     * Asks a node to keep replaying a busy node's log, so that it can inherit at short notice. It is repeated for as long
     * as that is wanted. Like {@link Suspected}, it needs no fence.
     */
    record Follow(Incarnation writer, List<HashRange> ranges) implements Control {
        public static final Follow NOBODY = new Follow(Incarnation.NONE, List.of());
    }

    /**
     * Sent with each heartbeat by a node that is being stopped, and wants its partitions handed over first.
     *
     * @param hasClients whether it still passes appends on, and so is not to be evicted yet
     */
    record Leaving(Incarnation from, boolean hasClients) implements Control {
        public Leaving(Incarnation from) {
            this(from, false);
        }
    }

    /** Sent with each heartbeat by a node that joined before the table could hold its zone, once it can. */
    record InZone(Incarnation from, String zone) implements Control {}

    /** From format level 5 on, the owner of that name's hash repeats it until the table's notes agree. */
    record CarrierNews(String name, int partitions, long retentionMs) implements Control {}

    /**
     * Asks a node to move old copies from its disk to another's. It is repeated for as long as that is wanted, and needs no
     * fence, since the chains decide each move.
     *
     * @param lackingBytes how much the taker is to get from everybody, which sets the pace
     * @param roomBytes the most that may move for the sake of one file, or 0 from a version that doesn't say
     */
    record Shed(int taker, long lackingBytes, long roomBytes) implements Control {
        public static final long REPEATED_EVERY_MS = 1000;
    }

    /** The answer to {@link Shed} of a node that can't free a file by moving ledgers there. */
    record NothingToShed(int giver, int taker) implements Control {}

    /** Tells an owner that the commit after this version may change the cluster's retention. */
    record RetentionPoll(long tableVersion) implements Control {}

    /**
     * While its table has this version, the owner neither trims by the cluster's retention nor relies on it for a topic's own.
     *
     * @param longestOwnMs the longest {@code retention.ms} among its topics, or 0
     */
    record RetentionPledge(Incarnation from, long tableVersion, long longestOwnMs) implements Control {}

    /** Tells a leaving node not to wait, because too few would stay to take its partitions. */
    record NoDestinations(Incarnation leaver) implements Control {}

    /** A node's refusal of a message whose fence was lower than {@code seen}. */
    record StaleFence(long refused, long seen) implements Control {}

    /** Repeated by a coordinator that is neither the lease holder nor a node, which the table therefore doesn't list. */
    record Standby(int newestFormatLevel) implements Control {}

    /** Repeated by a process that remembers these tokens as revoked, for as long as its table doesn't show that. */
    record Revoked(List<Token> tokens) implements Control {}

    /**
     * What a running process finds wrong that its heartbeats don't show. It is repeated for as long as it holds, and is only
     * passed on to operators.
     *
     * @param unreachableNodes live nodes whose machines the sender can't connect to
     * @param slowWriteMs how long the writes to its log take, if that is far too long, and otherwise 0
     * @param diskHangs whether a write to its own disk has gone unanswered for seconds
     * @param lossReports how many of its reports that acknowledged records are gone stand
     * @param feedTrouble what holds a feed up there, in words, or nothing
     */
    record Symptoms(
            boolean cutFromStore,
            List<Integer> unreachableNodes,
            long slowWriteMs,
            boolean diskHangs,
            ExpiryTrouble expiry,
            int lossReports,
            TurnedAway turnedAway,
            String feedTrouble)
            implements Control {
        public static final Symptoms NONE =
                new Symptoms(false, List.of(), 0, false, ExpiryTrouble.NONE, 0, TurnedAway.NOBODY, "");
    }

    /** Repeated by an owner in a cluster whose expiry goes in rounds, or should. It stays true however late it arrives. */
    record Swept(Incarnation from, long tableEpoch, Sweep sweep, ExpiryWish wish) implements Control {}

    /** Asks a range's owner how its topics and load are spread. */
    record Survey(long fence, long id, HashRange range) implements Control {}

    /**
     * @param slices in order, covering the range: about a thousand, and each very busy topic has one to itself. Empty
     *     if the node doesn't serve the range.
     * @param busiest the ten busiest topics and groups
     */
    record Surveyed(long id, List<Slice> slices, List<NamedLoad> busiest) implements Control {}

    record Slice(HashRange range, long topics, Load load) {}
}
