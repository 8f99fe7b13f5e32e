package io.cleave.core.format;

import static io.cleave.core.format.Format.map;

import io.cleave.core.log.DiskUsage;
import io.cleave.core.metrics.LatencyHistogram;
import io.cleave.core.metrics.PartitionLatency;
import io.cleave.core.proto.ControlProto;
import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.ExpiryTrouble;
import io.cleave.core.protocol.TurnedAway;
import io.cleave.core.table.Incarnation;
import io.cleave.core.topic.TopicMemory;
import java.util.List;

/** Messages between a node and the coordinator, to and from {@code control.proto}. */
final class ControlMapper {

    private ControlMapper() {}

    static ControlProto.Control toProto(Control control) {
        var proto = ControlProto.Control.newBuilder();
        if (control instanceof Control.Heartbeat heartbeat) {
            proto.setHeartbeat(toProto(heartbeat));
        } else if (control instanceof Control.Surveyed surveyed) {
            proto.setSurveyed(LoadMapper.toProto(surveyed));
        } else if (control instanceof Control.Leaving leaving) {
            proto.setLeaving(toProto(leaving));
        } else if (control instanceof Control.Shed shed) {
            proto.setShed(ControlProto.Shed.newBuilder()
                    .setTaker(shed.taker())
                    .setLackingBytes(shed.lackingBytes())
                    .setRoomBytes(shed.roomBytes()));
        } else if (control instanceof Control.NothingToShed spent) {
            proto.setNothingToShed(ControlProto.NothingToShed.newBuilder()
                    .setGiver(spent.giver())
                    .setTaker(spent.taker()));
        } else if (control instanceof Control.RetentionPoll poll) {
            proto.setRetentionPoll(ControlProto.RetentionPoll.newBuilder().setTableVersion(poll.tableVersion()));
        } else if (control instanceof Control.RetentionPledge pledge) {
            proto.setRetentionPledge(RoundsMapper.toProto(pledge));
        } else if (control instanceof Control.CarrierNews news) {
            proto.setCarrierNews(ControlProto.CarrierNews.newBuilder()
                    .setName(news.name())
                    .setPartitions(news.partitions())
                    .setRetentionMs(news.retentionMs()));
        } else if (control instanceof Control.InZone placed) {
            proto.setInZone(ControlProto.InZone.newBuilder()
                    .setFrom(TableMapper.toProto(placed.from()))
                    .setZone(placed.zone()));
        } else if (control instanceof Control.Join join) {
            proto.setJoin(toProto(join));
        } else if (control instanceof Control.JoinAfterOlderBuilds after) {
            proto.setJoinAfterOlderBuilds(toProto(after.join()));
        } else if (control instanceof Control.JoinDeferred deferred) {
            proto.setJoinDeferred(ControlProto.JoinDeferred.newBuilder().setWhy(deferred.why()));
        } else if (control instanceof Control.Survey survey) {
            proto.setSurvey(toProto(survey));
        } else if (control instanceof Control.LookAt lookAt) {
            proto.setLookAt(toProto(lookAt));
        } else if (control instanceof Control.Suspected suspected) {
            proto.setSuspected(toProto(suspected));
        } else if (control instanceof Control.Follow follow) {
            proto.setFollow(toProto(follow));
        } else if (control instanceof Control.NoDestinations noDestinations) {
            proto.setNoDestinations(toProto(noDestinations));
        } else if (control instanceof Control.StaleFence staleFence) {
            proto.setStaleFence(toProto(staleFence));
        } else if (control instanceof Control.Standby standby) {
            proto.getStandbyBuilder().setNewestFormatLevel(standby.newestFormatLevel());
        } else if (control instanceof Control.Swept swept) {
            proto.setSwept(RoundsMapper.toProto(swept));
        } else if (control instanceof Control.Revoked revoked) {
            proto.getRevokedBuilder()
                    .addAllTokens(
                            revoked.tokens().stream().map(TokenMapper::toProto).toList());
        } else if (control instanceof Control.Symptoms symptoms) {
            proto.setSymptoms(toProto(symptoms));
        } else {
            throw new IllegalArgumentException("no format for " + control.getClass());
        }
        return proto.build();
    }

    static Control fromProto(ControlProto.Control proto) {
        return switch (proto.getKindCase()) {
            case HEARTBEAT -> fromProto(proto.getHeartbeat());
            case SURVEYED -> LoadMapper.fromProto(proto.getSurveyed());
            case LEAVING -> fromProto(proto.getLeaving());
            case CARRIER_NEWS ->
                new Control.CarrierNews(
                        proto.getCarrierNews().getName(),
                        proto.getCarrierNews().getPartitions(),
                        proto.getCarrierNews().getRetentionMs());
            case IN_ZONE ->
                new Control.InZone(
                        TableMapper.fromProto(proto.getInZone().getFrom()),
                        proto.getInZone().getZone());
            case SHED ->
                new Control.Shed(
                        proto.getShed().getTaker(),
                        proto.getShed().getLackingBytes(),
                        proto.getShed().getRoomBytes());
            case NOTHING_TO_SHED ->
                new Control.NothingToShed(
                        proto.getNothingToShed().getGiver(),
                        proto.getNothingToShed().getTaker());
            case RETENTION_POLL ->
                new Control.RetentionPoll(proto.getRetentionPoll().getTableVersion());
            case RETENTION_PLEDGE -> RoundsMapper.fromProto(proto.getRetentionPledge());
            case JOIN -> fromProto(proto.getJoin());
            case JOIN_AFTER_OLDER_BUILDS ->
                new Control.JoinAfterOlderBuilds(fromProto(proto.getJoinAfterOlderBuilds()));
            case JOIN_DEFERRED ->
                new Control.JoinDeferred(proto.getJoinDeferred().getWhy());
            case SURVEY -> fromProto(proto.getSurvey());
            case LOOK_AT -> fromProto(proto.getLookAt());
            case SUSPECTED -> fromProto(proto.getSuspected());
            case FOLLOW -> fromProto(proto.getFollow());
            case NO_DESTINATIONS -> fromProto(proto.getNoDestinations());
            case STALE_FENCE -> fromProto(proto.getStaleFence());
            case STANDBY -> new Control.Standby(proto.getStandby().getNewestFormatLevel());
            case SWEPT -> RoundsMapper.fromProto(proto.getSwept());
            case REVOKED ->
                new Control.Revoked(proto.getRevoked().getTokensList().stream()
                        .map(TokenMapper::fromProto)
                        .toList());
            case SYMPTOMS -> fromProto(proto.getSymptoms());
            case KIND_NOT_SET -> throw new UnknownCaseException("control message");
        };
    }

    private static ControlProto.Symptoms toProto(Control.Symptoms symptoms) {
        return ControlProto.Symptoms.newBuilder()
                .setCutFromStore(symptoms.cutFromStore())
                .addAllUnreachableNodes(symptoms.unreachableNodes())
                .setSlowWriteMs(symptoms.slowWriteMs())
                .setDiskHangs(symptoms.diskHangs())
                .setExpiryFails(symptoms.expiry().fails())
                .setSizeLimitAwaitsBackup(symptoms.expiry().awaitsBackup())
                .setRefusesLists(symptoms.turnedAway().lists())
                .setRefusesConnections(symptoms.turnedAway().connections())
                .setLossReports(symptoms.lossReports())
                .setFeedTrouble(symptoms.feedTrouble())
                .build();
    }

    private static Control.Symptoms fromProto(ControlProto.Symptoms proto) {
        return new Control.Symptoms(
                proto.getCutFromStore(),
                List.copyOf(proto.getUnreachableNodesList()),
                proto.getSlowWriteMs(),
                proto.getDiskHangs(),
                new ExpiryTrouble(proto.getExpiryFails(), proto.getSizeLimitAwaitsBackup()),
                proto.getLossReports(),
                new TurnedAway(proto.getRefusesLists(), proto.getRefusesConnections()),
                proto.getFeedTrouble());
    }

    private static ControlProto.Heartbeat toProto(Control.Heartbeat heartbeat) {
        return ControlProto.Heartbeat.newBuilder()
                .setFrom(TableMapper.toProto(heartbeat.from()))
                .setTableVersion(heartbeat.tableVersion())
                .setRingVersion(heartbeat.ringVersion())
                .setWritable(heartbeat.writable())
                .setStorage(toProto(heartbeat.storage()))
                .setFollowing(TableMapper.toProto(heartbeat.following()))
                .setLogStalledMs(heartbeat.logStalledMs())
                .setMachineBusyPercent(heartbeat.machineBusyPercent())
                .setTimings(TimingsMapper.toProto(heartbeat.timings()))
                .setTopicCapacityBytes(heartbeat.memory().capacityBytes())
                .addAllLoads(map(heartbeat.loads(), LoadMapper::toProto))
                .setHeaviest(LoadMapper.toProto(heartbeat.heaviest()))
                .addAllLatencies(map(heartbeat.latencies(), ControlMapper::toProto))
                .addAllAdoptions(map(heartbeat.adoptions(), ControlMapper::toProto))
                .addAllCopies(map(heartbeat.copies(), ControlMapper::toProto))
                .build();
    }

    private static Control.Heartbeat fromProto(ControlProto.Heartbeat proto) {
        return new Control.Heartbeat(
                TableMapper.fromProto(proto.getFrom()),
                proto.getTableVersion(),
                proto.getRingVersion(),
                proto.getWritable(),
                proto.getLogStalledMs(),
                map(proto.getLoadsList(), LoadMapper::fromProto),
                LoadMapper.fromProto(proto.getHeaviest()),
                map(proto.getLatenciesList(), ControlMapper::fromProto),
                map(proto.getAdoptionsList(), ControlMapper::fromProto),
                map(proto.getCopiesList(), ControlMapper::fromProto),
                new TopicMemory(proto.getTopicCapacityBytes()),
                fromProto(proto.getStorage()),
                proto.hasFollowing() ? TableMapper.fromProto(proto.getFollowing()) : Incarnation.NONE,
                proto.getMachineBusyPercent(),
                TimingsMapper.fromProto(proto.getTimings()));
    }

    private static ControlProto.Storage toProto(Control.Storage storage) {
        return ControlProto.Storage.newBuilder()
                .setTotalBytes(storage.disk().totalBytes())
                .setFreeBytes(storage.disk().freeBytes())
                .setRecordBytes(storage.disk().recordBytes())
                .setLevel(
                        switch (storage.disk().level()) {
                            case OK -> ControlProto.DiskLevel.DISK_LEVEL_OK;
                            case LOW -> ControlProto.DiskLevel.DISK_LEVEL_LOW;
                            case FULL -> ControlProto.DiskLevel.DISK_LEVEL_FULL;
                        })
                .setRefusingAppends(storage.refusingAppends())
                .addAllLaggingNodes(storage.laggingNodes())
                .build();
    }

    private static Control.Storage fromProto(ControlProto.Storage proto) {
        DiskUsage.Level level = switch (proto.getLevel()) {
            case DISK_LEVEL_OK -> DiskUsage.Level.OK;
            case DISK_LEVEL_LOW, UNRECOGNIZED -> DiskUsage.Level.LOW;
            case DISK_LEVEL_FULL -> DiskUsage.Level.FULL;
        };
        return new Control.Storage(
                new DiskUsage(proto.getTotalBytes(), proto.getFreeBytes(), proto.getRecordBytes(), level),
                proto.getRefusingAppends(),
                List.copyOf(proto.getLaggingNodesList()));
    }

    private static ControlProto.PartitionLatency toProto(PartitionLatency latency) {
        return ControlProto.PartitionLatency.newBuilder()
                .setPartition(latency.partition())
                .setTableVersion(latency.tableVersion())
                .setFirstBucket(latency.histogram().firstBucket())
                .addAllCounts(latency.histogram().counts())
                .build();
    }

    private static PartitionLatency fromProto(ControlProto.PartitionLatency proto) {
        return new PartitionLatency(
                proto.getPartition(),
                proto.getTableVersion(),
                new LatencyHistogram(proto.getFirstBucket(), proto.getCountsList()));
    }

    private static ControlProto.Adoption toProto(Control.Adoption adoption) {
        return ControlProto.Adoption.newBuilder()
                .setPartition(adoption.partition())
                .setEpoch(adoption.epoch())
                .setPauseMicros(adoption.pauseMicros())
                .build();
    }

    private static Control.Adoption fromProto(ControlProto.Adoption proto) {
        return new Control.Adoption(proto.getPartition(), proto.getEpoch(), proto.getPauseMicros());
    }

    private static ControlProto.CopyProgress toProto(Control.CopyProgress copyProgress) {
        return ControlProto.CopyProgress.newBuilder()
                .setPartition(copyProgress.partition())
                .setCopied(copyProgress.copied())
                .setSteps(copyProgress.steps())
                .setCaughtUp(copyProgress.caughtUp())
                .setFailedReads(copyProgress.failedReads())
                .setLackingBytes(copyProgress.lackingBytes())
                .setFailure(copyProgress.failure())
                .setAwaitsSeal(copyProgress.awaitsSeal())
                .setServing(copyProgress.serving())
                .build();
    }

    private static Control.CopyProgress fromProto(ControlProto.CopyProgress proto) {
        return new Control.CopyProgress(
                proto.getPartition(),
                proto.getCopied(),
                proto.getSteps(),
                proto.getCaughtUp(),
                proto.getFailedReads(),
                proto.getLackingBytes(),
                proto.getFailure(),
                proto.getAwaitsSeal(),
                proto.getServing());
    }

    private static ControlProto.Leaving toProto(Control.Leaving leaving) {
        return ControlProto.Leaving.newBuilder()
                .setFrom(TableMapper.toProto(leaving.from()))
                .setHasClients(leaving.hasClients())
                .build();
    }

    private static Control.Leaving fromProto(ControlProto.Leaving proto) {
        return new Control.Leaving(TableMapper.fromProto(proto.getFrom()), proto.getHasClients());
    }

    private static ControlProto.Join toProto(Control.Join join) {
        return ControlProto.Join.newBuilder()
                .setInfo(TableMapper.toProto(join.info()))
                .setRun(join.run())
                .setReplaces(TableMapper.toProto(join.replaces()))
                .build();
    }

    private static Control.Join fromProto(ControlProto.Join proto) {
        return new Control.Join(
                TableMapper.fromProto(proto.getInfo()), proto.getRun(), TableMapper.fromProto(proto.getReplaces()));
    }

    private static ControlProto.Survey toProto(Control.Survey survey) {
        return ControlProto.Survey.newBuilder()
                .setFence(survey.fence())
                .setId(survey.id())
                .setRange(RingMapper.toProto(survey.range()))
                .build();
    }

    private static Control.Survey fromProto(ControlProto.Survey proto) {
        return new Control.Survey(proto.getFence(), proto.getId(), RingMapper.fromProto(proto.getRange()));
    }

    private static ControlProto.LookAt toProto(Control.LookAt lookAt) {
        return ControlProto.LookAt.newBuilder()
                .setFence(lookAt.fence())
                .setVersion(lookAt.version())
                .setNodeTimeoutMs(lookAt.nodeTimeoutMs())
                .setMeanAppends(lookAt.meanAppends())
                .addAllSlowNodes(lookAt.slowNodes())
                .setWholeCopies(lookAt.wholeCopies())
                .build();
    }

    private static Control.LookAt fromProto(ControlProto.LookAt proto) {
        return new Control.LookAt(
                proto.getFence(),
                proto.getVersion(),
                proto.getNodeTimeoutMs(),
                proto.getMeanAppends(),
                List.copyOf(proto.getSlowNodesList()),
                proto.getWholeCopies());
    }

    private static ControlProto.Suspected toProto(Control.Suspected suspected) {
        return ControlProto.Suspected.newBuilder()
                .setSuspect(TableMapper.toProto(suspected.suspect()))
                .addAllRanges(map(suspected.ranges(), RingMapper::toProto))
                .build();
    }

    private static Control.Suspected fromProto(ControlProto.Suspected proto) {
        return new Control.Suspected(
                TableMapper.fromProto(proto.getSuspect()), map(proto.getRangesList(), RingMapper::fromProto));
    }

    private static ControlProto.Follow toProto(Control.Follow follow) {
        return ControlProto.Follow.newBuilder()
                .setWriter(TableMapper.toProto(follow.writer()))
                .addAllRanges(map(follow.ranges(), RingMapper::toProto))
                .build();
    }

    private static Control.Follow fromProto(ControlProto.Follow proto) {
        return new Control.Follow(
                TableMapper.fromProto(proto.getWriter()), map(proto.getRangesList(), RingMapper::fromProto));
    }

    private static ControlProto.NoDestinations toProto(Control.NoDestinations noDestinations) {
        return ControlProto.NoDestinations.newBuilder()
                .setLeaver(TableMapper.toProto(noDestinations.leaver()))
                .build();
    }

    private static Control.NoDestinations fromProto(ControlProto.NoDestinations proto) {
        return new Control.NoDestinations(TableMapper.fromProto(proto.getLeaver()));
    }

    private static ControlProto.StaleFence toProto(Control.StaleFence staleFence) {
        return ControlProto.StaleFence.newBuilder()
                .setRefused(staleFence.refused())
                .setSeen(staleFence.seen())
                .build();
    }

    private static Control.StaleFence fromProto(ControlProto.StaleFence proto) {
        return new Control.StaleFence(proto.getRefused(), proto.getSeen());
    }
}
