package io.cleave.server.kafka.fetch;

import io.cleave.common.CheckTags;
import io.cleave.common.Tags;
import io.cleave.core.load.Delivery;
import io.cleave.core.topic.TopicView;
import io.cleave.server.kafka.common.DestinationHints;
import io.cleave.server.kafka.wire.KafkaRequest;
import io.cleave.server.kafka.wire.RequestMetrics;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.LeaderIdAndEpoch;
import org.apache.kafka.common.message.FetchResponseData.NodeEndpoint;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.types.RawTaggedField;

/**
 * Puts what a {@link Poll} has found into its answer, and tells the session what the reader now knows.
 *
 * @param knowsTransactions false for a reader that would pass markers and aborted records off as committed ones
 * @param response already holds the topics that were refused for their names
 */
record PollReport(
        FetchApi api,
        KafkaRequest request,
        Session session,
        FetchMode mode,
        boolean knowsTransactions,
        FetchResponseData response) {
    private static final short FIRST_VERSION_WITH_LEADERS = 16;

    boolean holdsRefusals() {
        return !response.responses().isEmpty();
    }

    /** @param whole whether every topic that it leaves out is known to be unchanged */
    void send(Collection<PollResult> findings, boolean incremental, boolean whole) {
        if (!mode.isForGateway() && request.client().isToldOfGaps()) {
            findings.forEach(PollResult::tellOfLoss);
        }
        if (session.movesByItself()
                && request.version() == LiveAnswer.VERSION
                && incremental
                && !holdsRefusals()
                && LiveAnswer.canHold(findings)) {
            sendLive(findings);
            return;
        }
        boolean redirected = findings.stream().anyMatch(PollResult::isElsewhere)
                && api.ringUpdates().attach(request, response);
        List<Delivery> deliveries = new ArrayList<>(findings.size());
        for (PollResult finding : findings) {
            boolean isLeftOut = incremental && !finding.cursor().isWorthSending(finding);
            finding.cursor().reported(finding);
            if (isLeftOut) {
                continue;
            }
            deliveries.add(finding.delivery());
            if (mode != FetchMode.LIVE) {
                finding.findStart(api.lowWatermarks());
            }
            RequestMetrics.FETCH_ERRORS.count(finding.error().code());
            // A live reader moves its topics by the new ring, and hundreds of refusals would only delay that.
            if (!(redirected && mode == FetchMode.LIVE && finding.isElsewhere())) {
                FetchMessages.add(response, finding.cursor().partition(), describe(finding));
            }
        }
        requeue(findings, false);
        requeue(findings, true);
        if (mode == FetchMode.LIVE) {
            api.destinations().attach(response);
        }
        if (session.id() != 0 && mode.isForGateway() && !whole) {
            response.unknownTaggedFields().add(new RawTaggedField(Tags.PARTIAL_FETCH, new byte[0]));
        }
        request.answer(FetchMessages.groupedByTopic(response));
        if (!deliveries.isEmpty()) {
            api.broker().delivered(deliveries);
        }
    }

    private void sendLive(Collection<PollResult> findings) {
        List<PollResult> served = new ArrayList<>(findings.size());
        List<Delivery> deliveries = new ArrayList<>(findings.size());
        for (PollResult finding : findings) {
            finding.cursor().reported(finding);
            if (finding.hasRecords()) {
                served.add(finding);
                deliveries.add(finding.delivery());
            } else {
                session.enqueue(finding.cursor());
            }
        }
        for (PollResult finding : served) {
            if (finding.cursor().movePast(finding)) {
                session.enqueue(finding.cursor());
            }
        }
        LiveAnswer answer = new LiveAnswer(session.id(), served);
        api.destinations().attach(answer);
        request.answer(answer);
        if (!deliveries.isEmpty()) {
            api.broker().delivered(deliveries);
        }
    }

    private PartitionData describe(PollResult finding) {
        if (!knowsTransactions && finding.hasTransactionalBatches()) {
            return PollResult.refusal(finding.cursor().partition().index(), Errors.UNSUPPORTED_VERSION);
        }
        PartitionData data = FetchMessages.bearableFor(request, finding.describe(request.version()));
        TopicView view = finding.view();
        // The life confirms the records that a gateway holds, so it isn't given for deleted ones that there was no time
        // to read.
        boolean confirms = finding.hasBacklog()
                && mode.isForGateway()
                && (finding.hasRecords() || !finding.isBehindStart(api.lowWatermarks()));
        // An offset is out of the range of one life of the topic, which need not be the reader's.
        boolean explains = mode.isForGateway() && finding.error() == Errors.OFFSET_OUT_OF_RANGE;
        if (view != null && (confirms || explains || mode == FetchMode.LIVE)) {
            data.unknownTaggedFields().add(CheckTags.ofLife(view.life()));
        }
        if (finding.isElsewhere()
                && mode == FetchMode.STOCK
                && request.version() >= FIRST_VERSION_WITH_LEADERS
                && request.client().takesLeadersFromFetches()) {
            api.destinations().leaderElsewhere(finding.cursor().hash()).ifPresent(leader -> hintAt(leader, data));
        }
        return data;
    }

    private void hintAt(DestinationHints.Leader leader, PartitionData refusal) {
        refusal.setCurrentLeader(
                new LeaderIdAndEpoch().setLeaderId(leader.node()).setLeaderEpoch(leader.epoch()));
        if (response.nodeEndpoints().find(leader.node()) == null) {
            response.nodeEndpoints()
                    .add(new NodeEndpoint()
                            .setNodeId(leader.node())
                            .setHost(leader.address().host())
                            .setPort(leader.address().port())
                            .setRack(leader.rack()));
        }
    }

    /** Topics that didn't fit into this response go ahead of those that did. */
    private void requeue(Collection<PollResult> findings, boolean served) {
        for (PollResult finding : findings) {
            if (finding.hasRecords() == served) {
                session.enqueue(finding.cursor());
            }
        }
    }
}
