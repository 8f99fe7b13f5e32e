package io.cleave.core.format;

import static io.cleave.core.format.Format.map;

import com.google.protobuf.ByteString;
import io.cleave.core.log.KnownStarts;
import io.cleave.core.proto.MessageProto;
import io.cleave.core.protocol.Carried;
import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Directory;
import io.cleave.core.protocol.Fed;
import io.cleave.core.protocol.Gossip;
import io.cleave.core.protocol.Handover;
import io.cleave.core.protocol.Message;
import io.cleave.core.protocol.Passed;
import io.cleave.core.protocol.Quotas;
import io.cleave.core.protocol.Records;
import io.cleave.core.protocol.Relayed;
import io.cleave.core.protocol.Transacted;
import java.util.List;

/** The envelope of every peer message, and the smaller families of messages, to and from {@code message.proto}. */
final class MessageMapper {

    private MessageMapper() {}

    static MessageProto.Message toProto(Message message) {
        var proto = MessageProto.Message.newBuilder();
        if (message instanceof Control control) {
            proto.setControl(ControlMapper.toProto(control));
        } else if (message instanceof Gossip gossip) {
            proto.setGossip(toProto(gossip));
        } else if (message instanceof Handover handover) {
            proto.setHandover(toProto(handover));
        } else if (message instanceof Directory directory) {
            proto.setDirectory(DirectoryMapper.toProto(directory));
        } else if (message instanceof Records records) {
            proto.setRecords(toProto(records));
        } else if (message instanceof Relayed relayed) {
            proto.setRelayed(RelayMapper.toProto(relayed));
        } else if (message instanceof Passed passed) {
            proto.setPassed(PassedMapper.toProto(passed));
        } else if (message instanceof Fed fed) {
            proto.setFed(FedMapper.toProto(fed));
        } else if (message instanceof Carried carried) {
            proto.setCarried(CarriedMapper.toProto(carried));
        } else if (message instanceof Transacted transacted) {
            proto.setTransacted(TransactedMapper.toProto(transacted));
        } else if (message instanceof Quotas quotas) {
            proto.setQuotas(QuotaMapper.toProto(quotas));
        } else {
            throw new IllegalArgumentException("no format for " + message.getClass());
        }
        return proto.build();
    }

    static Message fromProto(MessageProto.Message proto) {
        return switch (proto.getKindCase()) {
            case CONTROL -> ControlMapper.fromProto(proto.getControl());
            case GOSSIP -> fromProto(proto.getGossip());
            case HANDOVER -> fromProto(proto.getHandover());
            case DIRECTORY -> DirectoryMapper.fromProto(proto.getDirectory());
            case RECORDS -> fromProto(proto.getRecords());
            case RELAYED -> RelayMapper.fromProto(proto.getRelayed());
            case PASSED -> PassedMapper.fromProto(proto.getPassed());
            case FED -> FedMapper.fromProto(proto.getFed());
            case CARRIED -> CarriedMapper.fromProto(proto.getCarried());
            case TRANSACTED -> TransactedMapper.fromProto(proto.getTransacted());
            case QUOTAS -> QuotaMapper.fromProto(proto.getQuotas());
            case KIND_NOT_SET -> throw new UnknownCaseException("message");
        };
    }

    private static MessageProto.Gossip toProto(Gossip gossip) {
        var proto = MessageProto.Gossip.newBuilder();
        if (gossip instanceof Gossip.Rumour rumour) {
            proto.setRumour(toProto(rumour));
        } else if (gossip instanceof Gossip.Behind behind) {
            proto.setBehind(toProto(behind));
        } else if (gossip instanceof Gossip.AskedBy asked) {
            proto.setAskedBy(toProto(asked));
        } else if (gossip instanceof Gossip.Commits commits) {
            proto.setCommits(toProto(commits));
        } else if (gossip instanceof Gossip.WholeTable wholeTable) {
            proto.setWholeTable(toProto(wholeTable));
        } else {
            throw new IllegalArgumentException("no format for " + gossip.getClass());
        }
        return proto.build();
    }

    private static Gossip fromProto(MessageProto.Gossip proto) {
        return switch (proto.getKindCase()) {
            case RUMOUR -> fromProto(proto.getRumour());
            case BEHIND -> fromProto(proto.getBehind());
            case ASKED_BY -> fromProto(proto.getAskedBy());
            case COMMITS -> fromProto(proto.getCommits());
            case WHOLE_TABLE -> fromProto(proto.getWholeTable());
            case KIND_NOT_SET -> throw new UnknownCaseException("gossip message");
        };
    }

    private static MessageProto.Rumour toProto(Gossip.Rumour rumour) {
        return MessageProto.Rumour.newBuilder()
                .setVersion(rumour.version())
                .addAllCommits(map(rumour.commits(), CommitMapper::toProto))
                .build();
    }

    private static Gossip.Rumour fromProto(MessageProto.Rumour proto) {
        return new Gossip.Rumour(proto.getVersion(), map(proto.getCommitsList(), CommitMapper::fromProto));
    }

    private static MessageProto.Behind toProto(Gossip.Behind behind) {
        return MessageProto.Behind.newBuilder().setVersion(behind.version()).build();
    }

    private static Gossip.Behind fromProto(MessageProto.Behind proto) {
        return new Gossip.Behind(proto.getVersion());
    }

    private static MessageProto.AskedBy toProto(Gossip.AskedBy asked) {
        return MessageProto.AskedBy.newBuilder()
                .setAsker(RingMapper.toProto(asked.asker()))
                .setVersion(asked.version())
                .setPasses(asked.passes())
                .build();
    }

    private static Gossip.AskedBy fromProto(MessageProto.AskedBy proto) {
        return new Gossip.AskedBy(RingMapper.fromProto(proto.getAsker()), proto.getVersion(), proto.getPasses());
    }

    private static MessageProto.Commits toProto(Gossip.Commits commits) {
        return MessageProto.Commits.newBuilder()
                .addAllCommits(map(commits.commits(), CommitMapper::toProto))
                .build();
    }

    private static Gossip.Commits fromProto(MessageProto.Commits proto) {
        return new Gossip.Commits(map(proto.getCommitsList(), CommitMapper::fromProto));
    }

    private static MessageProto.WholeTable toProto(Gossip.WholeTable wholeTable) {
        return MessageProto.WholeTable.newBuilder()
                .setSnapshot(TableMapper.toProto(wholeTable.snapshot()))
                .build();
    }

    private static Gossip.WholeTable fromProto(MessageProto.WholeTable proto) {
        return new Gossip.WholeTable(TableMapper.fromProto(proto.getSnapshot()));
    }

    private static MessageProto.Handover toProto(Handover handover) {
        var proto = MessageProto.Handover.newBuilder();
        if (handover instanceof Handover.Chunk chunk) {
            proto.setChunk(toProto(chunk));
        } else if (handover instanceof Handover.Pull pull) {
            proto.setPull(toProto(pull));
        } else if (handover instanceof Handover.Reached reached) {
            proto.setReached(toProto(reached));
        } else {
            throw new IllegalArgumentException("no format for " + handover.getClass());
        }
        return proto.build();
    }

    private static Handover fromProto(MessageProto.Handover proto) {
        return switch (proto.getKindCase()) {
            case CHUNK -> fromProto(proto.getChunk());
            case PULL -> fromProto(proto.getPull());
            case REACHED -> fromProto(proto.getReached());
            case KIND_NOT_SET -> throw new UnknownCaseException("handover message");
        };
    }

    private static MessageProto.Chunk toProto(Handover.Chunk chunk) {
        return MessageProto.Chunk.newBuilder()
                .setId(chunk.id())
                .setThrough(chunk.through())
                .setStamp(chunk.stamp())
                .setCount(chunk.count())
                .setTopics(ByteString.copyFrom(chunk.topics()))
                .setChanges(ByteString.copyFrom(chunk.changes()))
                .setRecordedForNanos(chunk.recordedForNanos())
                .addAllTrimmedLogs(trimmedOf(chunk.starts()))
                .addAllRemovedLogs(chunk.starts().removed())
                .setStartsInDoubt(chunk.starts().inDoubt())
                .build();
    }

    private static Handover.Chunk fromProto(MessageProto.Chunk proto) {
        return new Handover.Chunk(
                proto.getId(),
                proto.getThrough(),
                proto.getStamp(),
                proto.getCount(),
                proto.getTopics().toByteArray(),
                startsOf(proto.getTrimmedLogsList(), proto.getRemovedLogsList(), proto.getStartsInDoubt()),
                proto.getChanges().toByteArray(),
                proto.getRecordedForNanos());
    }

    private static MessageProto.Reached toProto(Handover.Reached reached) {
        return MessageProto.Reached.newBuilder()
                .setId(reached.id())
                .setEntries(reached.entries())
                .addAllTrimmedLogs(trimmedOf(reached.starts()))
                .addAllRemovedLogs(reached.starts().removed())
                .setStartsInDoubt(reached.starts().inDoubt())
                .build();
    }

    private static Handover.Reached fromProto(MessageProto.Reached proto) {
        return new Handover.Reached(
                proto.getId(),
                proto.getEntries(),
                startsOf(proto.getTrimmedLogsList(), proto.getRemovedLogsList(), proto.getStartsInDoubt()));
    }

    private static List<MessageProto.LogStart> trimmedOf(KnownStarts starts) {
        return starts.trimmed().stream()
                .map(start -> MessageProto.LogStart.newBuilder()
                        .setLogId(start.logId())
                        .setFirstKept(start.firstKept())
                        .build())
                .toList();
    }

    private static KnownStarts startsOf(List<MessageProto.LogStart> trimmed, List<Long> removed, boolean inDoubt) {
        return new KnownStarts(
                trimmed.stream()
                        .map(start -> new KnownStarts.Start(start.getLogId(), start.getFirstKept()))
                        .toList(),
                List.copyOf(removed),
                inDoubt);
    }

    private static MessageProto.Pull toProto(Handover.Pull pull) {
        return MessageProto.Pull.newBuilder()
                .setId(pull.id())
                .setDestination(TableMapper.toProto(pull.destination()))
                .setTableVersion(pull.tableVersion())
                .setPartition(pull.partition())
                .setRange(RingMapper.toProto(pull.range()))
                .setSince(pull.since())
                .setLimit(pull.limit())
                .setSeal(pull.seal())
                .setDestinationNanos(pull.destinationNanos())
                .build();
    }

    private static Handover.Pull fromProto(MessageProto.Pull proto) {
        return new Handover.Pull(
                proto.getId(),
                TableMapper.fromProto(proto.getDestination()),
                proto.getTableVersion(),
                proto.getPartition(),
                RingMapper.fromProto(proto.getRange()),
                proto.getSince(),
                proto.getLimit(),
                proto.getSeal(),
                proto.getDestinationNanos());
    }

    private static MessageProto.Records toProto(Records records) {
        var proto = MessageProto.Records.newBuilder();
        if (records instanceof Records.ChainWanted wanted) {
            proto.setChainWanted(toProto(wanted));
        } else if (records instanceof Records.ChainFound found) {
            proto.setChainFound(toProto(found));
        } else {
            throw new IllegalArgumentException("no format for " + records.getClass());
        }
        return proto.build();
    }

    private static Records fromProto(MessageProto.Records proto) {
        return switch (proto.getKindCase()) {
            case CHAIN_WANTED -> fromProto(proto.getChainWanted());
            case CHAIN_FOUND -> fromProto(proto.getChainFound());
            case WANTED, FOUND, KIND_NOT_SET -> throw new UnknownCaseException("records message");
        };
    }

    private static MessageProto.ChainWanted toProto(Records.ChainWanted wanted) {
        return MessageProto.ChainWanted.newBuilder().setLogId(wanted.logId()).build();
    }

    private static Records.ChainWanted fromProto(MessageProto.ChainWanted proto) {
        return new Records.ChainWanted(proto.getLogId());
    }

    private static MessageProto.ChainFound toProto(Records.ChainFound found) {
        return MessageProto.ChainFound.newBuilder()
                .setLogId(found.logId())
                .setChain(ByteString.copyFrom(found.chain()))
                .setVersion(found.version())
                .setCurrentAt(found.currentAt())
                .build();
    }

    private static Records.ChainFound fromProto(MessageProto.ChainFound proto) {
        return new Records.ChainFound(
                proto.getLogId(), proto.getChain().toByteArray(), proto.getVersion(), proto.getCurrentAt());
    }
}
