package io.cleave.server.log.chain;

import static io.cleave.core.format.Format.map;

import io.cleave.core.format.Format;
import io.cleave.core.format.UnknownCaseException;
import io.cleave.core.proto.ChainProto;

/** What the store keeps about logs, to and from {@code chain.proto}. */
final class ChainFormats {
    static final Format<Chain> CHAIN =
            Format.of("a log's chain", ChainProto.Chain.parser(), ChainFormats::toProto, ChainFormats::fromProto);
    static final Format<RemovedLogs> REMOVED_LOGS = Format.of(
            "the list of removed logs",
            ChainProto.RemovedLogs.parser(),
            ChainFormats::toProto,
            ChainFormats::fromProto);

    static final Format<JoinedLedgers> JOINED_LEDGERS = Format.of(
            "the register of ledgers",
            ChainProto.JoinedLedgers.parser(),
            ChainFormats::toProto,
            ChainFormats::fromProto);

    private ChainFormats() {}

    private static ChainProto.JoinedLedgers toProto(JoinedLedgers joined) {
        return ChainProto.JoinedLedgers.newBuilder()
                .addAllLogs(map(
                        joined.logs(),
                        log -> ChainProto.JoinedThrough.newBuilder()
                                .setLogId(log.logId())
                                .setLedgerId(log.ledgerId())
                                .build()))
                .build();
    }

    private static JoinedLedgers fromProto(ChainProto.JoinedLedgers proto) {
        return new JoinedLedgers(
                map(proto.getLogsList(), log -> new JoinedLedgers.Through(log.getLogId(), log.getLedgerId())));
    }

    private static ChainProto.Chain toProto(Chain chain) {
        return ChainProto.Chain.newBuilder()
                .setState(toProto(chain.state()))
                .addAllLedgers(map(chain.ledgers(), ChainFormats::toProto))
                .setEnd(chain.end())
                .setLastLedgerId(chain.lastLedgerId())
                .setReplayFrom(chain.replayFrom())
                .setReleaseWanted(chain.releaseWanted())
                .build();
    }

    private static Chain fromProto(ChainProto.Chain proto) {
        return new Chain(
                fromProto(proto.getState()),
                map(proto.getLedgersList(), ChainFormats::fromProto),
                proto.getEnd(),
                proto.getLastLedgerId(),
                proto.getReplayFrom(),
                proto.getReleaseWanted());
    }

    private static ChainProto.ChainState toProto(Chain.State state) {
        return switch (state) {
            case WRITING -> ChainProto.ChainState.CHAIN_STATE_WRITING;
            case CLOSING -> ChainProto.ChainState.CHAIN_STATE_CLOSING;
            case CLOSED -> ChainProto.ChainState.CHAIN_STATE_CLOSED;
        };
    }

    private static Chain.State fromProto(ChainProto.ChainState proto) {
        return switch (proto) {
            case CHAIN_STATE_WRITING -> Chain.State.WRITING;
            case CHAIN_STATE_CLOSING -> Chain.State.CLOSING;
            case CHAIN_STATE_CLOSED -> Chain.State.CLOSED;
            case CHAIN_STATE_UNSPECIFIED, UNRECOGNIZED -> throw new UnknownCaseException("chain state");
        };
    }

    private static ChainProto.Ledger toProto(Ledger ledger) {
        ChainProto.Ledger.Builder proto = ChainProto.Ledger.newBuilder();
        Upload upload = ledger.upload();
        if (upload != null) {
            proto.getUploadBuilder()
                    .setClusterId(upload.clusterId())
                    .setFirst(upload.first())
                    .setTableVersion(upload.tableVersion());
        }
        return proto.setId(ledger.id())
                .setFirst(ledger.first())
                .setEnd(ledger.end())
                .addAllCopies(map(ledger.copies(), ChainFormats::toProto))
                .setAgeMs(ledger.ageMs())
                .setExternalId(ledger.externalId())
                .setBeganAtTableVersion(ledger.beganAt().tableVersion())
                .setJoinOrder(ledger.beganAt().writeOrder())
                .setEndedAtTableVersion(ledger.endedAt().tableVersion())
                .setEndedAtWriteOrder(ledger.endedAt().writeOrder())
                .addAllHoles(map(ledger.holes().runs(), ChainFormats::toProto))
                .build();
    }

    private static Ledger fromProto(ChainProto.Ledger proto) {
        return new Ledger(
                proto.getId(),
                proto.getFirst(),
                proto.getEnd(),
                map(proto.getCopiesList(), ChainFormats::fromProto),
                proto.getAgeMs(),
                proto.getExternalId(),
                new StoreMoment(proto.getBeganAtTableVersion(), proto.getJoinOrder()),
                new StoreMoment(proto.getEndedAtTableVersion(), proto.getEndedAtWriteOrder()),
                new Holes(map(proto.getHolesList(), ChainFormats::fromProto)),
                proto.hasUpload() ? fromProto(proto.getUpload()) : null);
    }

    private static Upload fromProto(ChainProto.Upload proto) {
        return new Upload(proto.getClusterId(), proto.getFirst(), proto.getTableVersion());
    }

    private static ChainProto.Hole toProto(Holes.Run run) {
        return ChainProto.Hole.newBuilder()
                .setFrom(run.from())
                .setTo(run.to())
                .setIsReclaimed(run.isReclaimed())
                .build();
    }

    private static Holes.Run fromProto(ChainProto.Hole proto) {
        return new Holes.Run(proto.getFrom(), proto.getTo(), proto.getIsReclaimed());
    }

    private static ChainProto.Copy toProto(Copy copy) {
        return ChainProto.Copy.newBuilder()
                .setNode(copy.node())
                .setWhole(copy.whole())
                .setAsOf(copy.asOf())
                .setScrubbedAtAgeMs(copy.scrubbedAtAgeMs())
                .setDisk(copy.disk())
                .build();
    }

    private static Copy fromProto(ChainProto.Copy proto) {
        return new Copy(
                proto.getNode(), proto.getWhole(), proto.getAsOf(), proto.getScrubbedAtAgeMs(), proto.getDisk());
    }

    private static ChainProto.RemovedLogs toProto(RemovedLogs removedLogs) {
        return ChainProto.RemovedLogs.newBuilder()
                .addAllNodes(map(removedLogs.nodes(), ChainFormats::toProto))
                .build();
    }

    private static RemovedLogs fromProto(ChainProto.RemovedLogs proto) {
        return new RemovedLogs(map(proto.getNodesList(), ChainFormats::fromProto));
    }

    private static ChainProto.RemovedThrough toProto(RemovedLogs.Through through) {
        return ChainProto.RemovedThrough.newBuilder()
                .setNode(through.node())
                .setTier(through.tier())
                .setTableVersion(through.tableVersion())
                .build();
    }

    private static RemovedLogs.Through fromProto(ChainProto.RemovedThrough proto) {
        return new RemovedLogs.Through(proto.getNode(), proto.getTier(), proto.getTableVersion());
    }
}
