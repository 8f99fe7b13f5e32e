package io.cleave.server.kafka.wire;

import java.util.Set;
import java.util.function.IntPredicate;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.protocol.Errors;

/**
 * Answers one connection's ApiVersions. From version 5 a client says there which cluster and node it means to reach
 * (KIP-1242), and a client that means somebody else isn't served.
 *
 * <p>The protocol's answer to such a client is REBOOTSTRAP_REQUIRED. Kafka's Java client 4.4 then drops the answers that it
 * has just read from other nodes, and their appends hang until they time out. So that client is never given the error.
 * At another cluster it is disconnected, as if the address were dead. At another node of its own cluster it may still ask
 * for metadata, which corrects its addresses even if every one of them is wrong.
 */
public final class ApiVersionsApi {
    private static final short FIRST_VERSION_WITH_NAMES = 3;

    /** What a client may ask of any node. A producer won't wait for metadata until it has its id. */
    private static final Set<Api> DISCOVERY = Set.of(Api.METADATA, Api.FIND_COORDINATOR, Api.INIT_PRODUCER_ID);

    private enum Access {
        EVERYTHING,
        DISCOVERY,
        NOTHING
    }

    private Access access = Access.EVERYTHING;

    /** If this returns false, the request has been dealt with and must not be acted on. */
    public boolean admits(KafkaRequest request) {
        if (access == Access.EVERYTHING || (access == Access.DISCOVERY && DISCOVERY.contains(request.api()))) {
            return true;
        }
        if (access == Access.DISCOVERY) {
            access = Access.NOTHING;
            request.closeAfterEarlierAnswers();
        } else {
            // The connection is closing already.
            request.answerNothing();
        }
        return false;
    }

    public void answer(KafkaRequest request, String clusterId, int node) {
        answer(request, clusterId, id -> id == node);
    }

    public void answer(KafkaRequest request, String clusterId, IntPredicate isThisNode) {
        if (request.version() < FIRST_VERSION_WITH_NAMES || !Api.API_VERSIONS.speaks(request.version())) {
            answerWithVersions(request);
            return;
        }
        ApiVersionsRequestData wanted = request.parse(new ApiVersionsRequestData());
        request.connection.noteSoftware(wanted.clientSoftwareName(), wanted.clientSoftwareVersion());
        // Before version 5 it names neither.
        boolean otherCluster = wanted.clusterId() != null && !wanted.clusterId().equals(clusterId);
        boolean otherNode = wanted.nodeId() >= 0 && !isThisNode.test(wanted.nodeId());
        if (!otherCluster && !otherNode) {
            if (isThisNode.test(wanted.nodeId())) {
                request.connection.confirmNode();
            }
            answerWithVersions(request);
        } else if (!request.client().losesAnswersWhenToldToRebootstrap()) {
            access = Access.NOTHING;
            request.answerAndClose(Api.advertised().setErrorCode(Errors.REBOOTSTRAP_REQUIRED.code()));
        } else if (clusterId.equals(wanted.clusterId())) {
            access = Access.DISCOVERY;
            answerWithVersions(request);
        } else {
            access = Access.NOTHING;
            request.hangUp("it meant to reach another cluster, which had this address before");
        }
    }

    /** A client that opens with too new a version is told so in the one layout that every client can read. */
    private static void answerWithVersions(KafkaRequest request) {
        if (request.api().speaks(request.version())) {
            request.answer(Api.advertised());
        } else {
            request.responder().send(Api.advertised().setErrorCode(Errors.UNSUPPORTED_VERSION.code()), (short) 0);
        }
    }
}
