package io.cleave.core.format;

import static io.cleave.core.format.Format.map;

import io.cleave.core.proto.TableProto;
import io.cleave.core.table.Child;
import io.cleave.core.table.EngineKind;
import io.cleave.core.table.Family;
import io.cleave.core.table.FormerRanges;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Leader;
import io.cleave.core.table.Member;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Policy;
import io.cleave.core.table.Retention;
import io.cleave.core.table.Rounds;
import io.cleave.core.table.Snapshot;
import io.cleave.core.table.Split;
import io.cleave.core.table.Tenure;

/** The table's contents, to and from {@code table.proto}. */
public final class TableMapper {

    private TableMapper() {}

    public static TableProto.Snapshot toProto(Snapshot snapshot) {
        var proto = TableProto.Snapshot.newBuilder();
        if (!snapshot.rounds().equals(Rounds.UNGATED)) {
            proto.setRounds(RoundsMapper.toProto(snapshot.rounds()));
        }
        return proto.setClusterId(snapshot.clusterId())
                .setLogEngine(toProto(snapshot.logEngine()))
                .setVersion(snapshot.version())
                .setRingVersion(snapshot.ringVersion())
                .setLeader(toProto(snapshot.leader()))
                .addAllMembers(map(snapshot.members(), TableMapper::toProto))
                .addAllEvicted(map(snapshot.evicted(), TableMapper::toProto))
                .addAllPartitions(map(snapshot.partitions(), TableMapper::toProto))
                .addAllSplits(map(snapshot.splits(), TableMapper::toProto))
                .setNextId(snapshot.nextId())
                .setSeededPartitions(snapshot.seededPartitions())
                .setPolicy(toProto(snapshot.policy()))
                .setFormatLevel(snapshot.formatLevel())
                .setRetention(toProto(snapshot.retention()))
                .addAllFamilies(map(snapshot.families(), TableMapper::toProto))
                .addAllTokens(map(snapshot.tokens(), TokenMapper::toProto))
                .setTableEpoch(snapshot.tableEpoch())
                .setCommitId(snapshot.commitId())
                .setPastOrders(PastOrdersMapper.toProto(snapshot.pastOrders()))
                .addAllFormerRanges(map(snapshot.formerRanges().nodes(), TableMapper::toProto))
                .setFormerRangesComplete(snapshot.formerRanges().isComplete())
                .build();
    }

    public static Snapshot fromProto(TableProto.Snapshot proto) {
        // First, because the rest may be unreadable, or may seem readable once its new fields are skipped.
        int formatLevel = UnsupportedFormatException.checkLevel("the cluster's table", proto.getFormatLevel());
        return new Snapshot(
                proto.getClusterId(),
                fromProto(proto.getLogEngine()),
                proto.getVersion(),
                proto.getRingVersion(),
                fromProto(proto.getLeader()),
                map(proto.getMembersList(), TableMapper::fromProto),
                map(proto.getEvictedList(), TableMapper::fromProto),
                map(proto.getPartitionsList(), TableMapper::fromProto),
                map(proto.getSplitsList(), TableMapper::fromProto),
                proto.getNextId(),
                proto.getSeededPartitions(),
                fromProto(proto.getPolicy()),
                formatLevel,
                fromProto(proto.getRetention()),
                map(proto.getFamiliesList(), TableMapper::fromProto),
                map(proto.getTokensList(), TokenMapper::fromProto),
                proto.getTableEpoch(),
                proto.getCommitId(),
                PastOrdersMapper.fromProto(proto.getPastOrders()),
                new FormerRanges(
                        map(proto.getFormerRangesList(), TableMapper::fromProto), proto.getFormerRangesComplete()),
                RoundsMapper.fromProto(proto.getRounds()));
    }

    private static TableProto.RangesOfNode toProto(FormerRanges.OfNode former) {
        return TableProto.RangesOfNode.newBuilder()
                .setNode(former.node())
                .addAllRanges(map(former.ranges(), RingMapper::toProto))
                .build();
    }

    private static FormerRanges.OfNode fromProto(TableProto.RangesOfNode proto) {
        return new FormerRanges.OfNode(proto.getNode(), map(proto.getRangesList(), RingMapper::fromProto));
    }

    static TableProto.EngineKind toProto(EngineKind engine) {
        return switch (engine) {
            case BUILTIN -> TableProto.EngineKind.ENGINE_KIND_BUILTIN;
            case BOOKKEEPER -> TableProto.EngineKind.ENGINE_KIND_BOOKKEEPER;
        };
    }

    static EngineKind fromProto(TableProto.EngineKind proto) {
        return switch (proto) {
            case ENGINE_KIND_BUILTIN -> EngineKind.BUILTIN;
            case ENGINE_KIND_BOOKKEEPER -> EngineKind.BOOKKEEPER;
            case UNRECOGNIZED -> throw new UnknownCaseException("log engine");
        };
    }

    static TableProto.Leader toProto(Leader leader) {
        return TableProto.Leader.newBuilder()
                .setFence(leader.fence())
                .setName(leader.name())
                .setPeer(RingMapper.toProto(leader.peer()))
                .setAdmin(RingMapper.toProto(leader.admin()))
                .build();
    }

    static Leader fromProto(TableProto.Leader proto) {
        return new Leader(
                proto.getFence(),
                proto.getName(),
                RingMapper.fromProto(proto.getPeer()),
                RingMapper.fromProto(proto.getAdmin()));
    }

    static TableProto.Member toProto(Member member) {
        return TableProto.Member.newBuilder()
                .setInfo(toProto(member.info()))
                .setRun(member.run())
                .setIncarnation(toProto(member.incarnation()))
                .setLive(member.live())
                .setDraining(member.draining())
                .setLossAcceptedAt(member.lossAcceptedAt())
                .build();
    }

    static Member fromProto(TableProto.Member proto) {
        return new Member(
                fromProto(proto.getInfo()),
                proto.getRun(),
                fromProto(proto.getIncarnation()),
                proto.getLive(),
                proto.getDraining(),
                proto.getLossAcceptedAt());
    }

    static TableProto.NodeInfo toProto(NodeInfo nodeInfo) {
        return TableProto.NodeInfo.newBuilder()
                .setId(nodeInfo.id())
                .setMachine(nodeInfo.machine())
                .setZone(nodeInfo.zone())
                .setKafka(RingMapper.toProto(nodeInfo.kafka()))
                .setPeer(RingMapper.toProto(nodeInfo.peer()))
                .setBookie(RingMapper.toProto(nodeInfo.bookie()))
                .setNewestFormatLevel(nodeInfo.newestFormatLevel())
                .setVersion(nodeInfo.version())
                .build();
    }

    static NodeInfo fromProto(TableProto.NodeInfo proto) {
        return new NodeInfo(
                proto.getId(),
                proto.getMachine(),
                proto.getZone(),
                RingMapper.fromProto(proto.getKafka()),
                RingMapper.fromProto(proto.getPeer()),
                RingMapper.fromProto(proto.getBookie()),
                proto.getNewestFormatLevel(),
                proto.getVersion());
    }

    public static TableProto.Incarnation toProto(Incarnation incarnation) {
        return TableProto.Incarnation.newBuilder()
                .setNode(incarnation.node())
                .setJoinedAt(incarnation.joinedAt())
                .build();
    }

    public static Incarnation fromProto(TableProto.Incarnation proto) {
        return new Incarnation(proto.getNode(), proto.getJoinedAt());
    }

    static TableProto.Partition toProto(Partition partition) {
        return TableProto.Partition.newBuilder()
                .setId(partition.id())
                .setRange(RingMapper.toProto(partition.range()))
                .setOwner(toProto(partition.owner()))
                .setEpoch(partition.epoch())
                .addAllLineage(map(partition.lineage(), TableMapper::toProto))
                .setNotedBytes(partition.notedBytes())
                .build();
    }

    static Partition fromProto(TableProto.Partition proto) {
        return new Partition(
                proto.getId(),
                RingMapper.fromProto(proto.getRange()),
                fromProto(proto.getOwner()),
                proto.getEpoch(),
                map(proto.getLineageList(), TableMapper::fromProto),
                proto.getNotedBytes());
    }

    private static TableProto.Tenure toProto(Tenure tenure) {
        return TableProto.Tenure.newBuilder()
                .setHolder(toProto(tenure.holder()))
                .setEpoch(tenure.epoch())
                .build();
    }

    private static Tenure fromProto(TableProto.Tenure proto) {
        return new Tenure(fromProto(proto.getHolder()), proto.getEpoch());
    }

    static TableProto.Split toProto(Split split) {
        return TableProto.Split.newBuilder()
                .setId(split.id())
                .setParent(split.parent())
                .setSource(toProto(split.source()))
                .setPhase(toProto(split.phase()))
                .addAllChildren(map(split.children(), TableMapper::toProto))
                .setTerms(toProto(split.terms()))
                .setStalledMs(split.stalledMs())
                .setTimeline(toProto(split.timeline()))
                .build();
    }

    static Split fromProto(TableProto.Split proto) {
        return new Split(
                proto.getId(),
                proto.getParent(),
                fromProto(proto.getSource()),
                fromProto(proto.getPhase()),
                map(proto.getChildrenList(), TableMapper::fromProto),
                fromProto(proto.getTerms()),
                proto.getStalledMs(),
                fromProto(proto.getTimeline()));
    }

    private static TableProto.Phase toProto(Phase phase) {
        return switch (phase) {
            case INTENT -> TableProto.Phase.PHASE_INTENT;
            case CUTOVER -> TableProto.Phase.PHASE_CUTOVER;
            case DONE -> TableProto.Phase.PHASE_DONE;
            case ABORTED -> TableProto.Phase.PHASE_ABORTED;
        };
    }

    private static Phase fromProto(TableProto.Phase proto) {
        return switch (proto) {
            case PHASE_INTENT -> Phase.INTENT;
            case PHASE_CUTOVER -> Phase.CUTOVER;
            case PHASE_DONE -> Phase.DONE;
            case PHASE_ABORTED -> Phase.ABORTED;
            case PHASE_UNSPECIFIED, UNRECOGNIZED -> throw new UnknownCaseException("phase");
        };
    }

    private static TableProto.Child toProto(Child child) {
        return TableProto.Child.newBuilder()
                .setPartition(child.partition())
                .setRange(RingMapper.toProto(child.range()))
                .setDestination(toProto(child.destination()))
                .setStagedIn(toProto(child.stagedIn()))
                .setTopics(child.topics())
                .setCopied(child.copied())
                .setLoad(child.load())
                .build();
    }

    private static Child fromProto(TableProto.Child proto) {
        return new Child(
                proto.getPartition(),
                RingMapper.fromProto(proto.getRange()),
                fromProto(proto.getDestination()),
                fromProto(proto.getStagedIn()),
                proto.getTopics(),
                proto.getCopied(),
                proto.getLoad());
    }

    private static TableProto.Terms toProto(Split.Terms terms) {
        return TableProto.Terms.newBuilder()
                .setTopicsPerSecond(terms.topicsPerSecond())
                .setHeld(terms.held())
                .setMergeWith(terms.mergeWith())
                .setRequestedBy(terms.requestedBy())
                .setKey(terms.key())
                .build();
    }

    private static Split.Terms fromProto(TableProto.Terms proto) {
        return new Split.Terms(
                proto.getTopicsPerSecond(),
                proto.getHeld(),
                proto.getMergeWith(),
                proto.getRequestedBy(),
                proto.getKey());
    }

    private static TableProto.Timeline toProto(Split.Timeline timeline) {
        return TableProto.Timeline.newBuilder()
                .setIntentAtMs(timeline.intentAtMs())
                .setCutoverAtMs(timeline.cutoverAtMs())
                .setEndedAtMs(timeline.endedAtMs())
                .setPauseMicros(timeline.pauseMicros())
                .setEnding(timeline.ending())
                .build();
    }

    private static Split.Timeline fromProto(TableProto.Timeline proto) {
        return new Split.Timeline(
                proto.getIntentAtMs(),
                proto.getCutoverAtMs(),
                proto.getEndedAtMs(),
                proto.getPauseMicros(),
                proto.getEnding());
    }

    static TableProto.Retention toProto(Retention retention) {
        return TableProto.Retention.newBuilder()
                .setAgeMs(retention.ageMs())
                .setMaxBytes(retention.maxBytes())
                .setReclaimAfterMs(retention.reclaimAfterMs())
                .build();
    }

    /** A missing age must not pass for one of zero, which would delete everything. */
    static Retention fromProto(TableProto.Retention proto) {
        return new Retention(
                proto.getAgeMs() == 0 ? Retention.DEFAULT.ageMs() : proto.getAgeMs(),
                proto.getMaxBytes(),
                proto.getReclaimAfterMs());
    }

    static TableProto.Policy toProto(Policy policy) {
        return TableProto.Policy.newBuilder()
                .setSplitAbove(policy.splitAbove())
                .setMergeBelow(policy.mergeBelow())
                .setWindowMs(policy.windowMs())
                .setCooldownMs(policy.cooldownMs())
                .setAtOnce(policy.atOnce())
                .setReliefOff(!policy.relieves())
                .addAllPins(map(policy.pins(), RingMapper::toProto))
                .build();
    }

    static Policy fromProto(TableProto.Policy proto) {
        return new Policy(
                proto.getSplitAbove(),
                proto.getMergeBelow(),
                proto.getWindowMs(),
                proto.getCooldownMs(),
                proto.getAtOnce(),
                !proto.getReliefOff(),
                map(proto.getPinsList(), RingMapper::fromProto));
    }

    static TableProto.Family toProto(Family family) {
        return TableProto.Family.newBuilder()
                .setPrefix(family.prefix())
                .setUnlisted(family.unlisted())
                .setFeedLife(family.feedLife())
                .setFeedPartitions(family.feedPartitions())
                .setCarrierPartitions(family.notes().carrierPartitions())
                .setRemovedFeedLife(family.notes().removedFeedLife())
                .setRemovedFeedSpent(family.notes().isRemovedFeedSpent())
                .setRetentionMs(family.members().retentionMs())
                .setDeleteEmptyAfterMs(family.members().deleteEmptyAfterMs())
                .setCarrierRetentionMs(family.notes().carrierRetentionMs())
                .build();
    }

    static Family fromProto(TableProto.Family proto) {
        return new Family(
                proto.getPrefix(),
                proto.getUnlisted(),
                proto.getFeedLife(),
                proto.getFeedPartitions(),
                new Family.Members(proto.getRetentionMs(), proto.getDeleteEmptyAfterMs()),
                new Family.Notes(
                        proto.getCarrierPartitions(),
                        proto.getRemovedFeedLife(),
                        proto.getRemovedFeedSpent(),
                        proto.getCarrierRetentionMs()));
    }
}
