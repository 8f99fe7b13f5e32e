package io.cleave.server.kafka.clients;

import java.util.EnumSet;
import java.util.OptionalLong;
import java.util.Set;
import org.apache.kafka.common.protocol.ApiKeys;

/** What a connection has shown of its client. The I/O thread takes the notes, and any thread may ask {@link Client}. */
public final class ClientKind {
    /**
     * What a client's ApiVersions has shown before its login.
     *
     * @param challenges how many further SaslAuthenticate requests its mechanism took
     */
    public record Greeted(String software, String release, boolean inOldestVersion, int challenges) {
        public static final Greeted NOT_AT_ALL = new Greeted("", "", false, 0);

        public Greeted afterAChallenge() {
            return new Greeted(software, release, inOldestVersion, challenges + 1);
        }
    }

    /** ApiVersions, SaslHandshake and SaslAuthenticate. */
    private static final int REQUESTS_OF_A_LOGIN = 3;

    private static final int MAX_RELEASE_LENGTH = 128;

    private static final Set<ApiKeys> NOT_FOR_ADMINS = EnumSet.of(
            ApiKeys.PRODUCE,
            ApiKeys.INIT_PRODUCER_ID,
            ApiKeys.ADD_PARTITIONS_TO_TXN,
            ApiKeys.ADD_OFFSETS_TO_TXN,
            ApiKeys.END_TXN,
            ApiKeys.TXN_OFFSET_COMMIT,
            ApiKeys.FETCH,
            ApiKeys.JOIN_GROUP,
            ApiKeys.HEARTBEAT,
            ApiKeys.CONSUMER_GROUP_HEARTBEAT,
            ApiKeys.OFFSET_COMMIT);

    volatile Client.Software software = Client.Software.UNNAMED;
    volatile String release = "";
    volatile boolean namesKafkaPython;
    volatile boolean hasOldestGreeting;

    /** Those of kafkajs and Sarama 1.22. */
    volatile boolean asksInVersionsForOneBroker;

    volatile boolean asksAsSomeSarama;

    /** Whether it hasn't greeted, and numbers this connection's requests from 1. Sarama and kafkajs begin at 0. */
    volatile boolean countsFromOne;

    volatile short syncVersion = -1;
    volatile short offsetFetchVersion = -1;
    volatile boolean producer;
    volatile boolean hasSentPlainBatch;
    final RefusedBatches refusedBatches = new RefusedBatches();
    final WithheldLeaders withheldLeaders = new WithheldLeaders();
    volatile boolean onlyAdministers = true;
    volatile boolean endFollowsAnAddition;
    volatile OptionalLong reconnectedAtNanos = OptionalLong.empty();

    private final Client client = new Client(this, ApiKeys.API_VERSIONS, (short) 0, () -> "");
    private boolean hasAsked;
    private boolean hasAddedSinceEnd;
    private int firstCorrelationId = 1;
    private int firstIdWithoutGreeting = 1;

    /** What it has called itself in ApiVersions. Cleave's own connections do so only in the first of several. */
    public void noteSoftware(String name) {
        if (!name.isEmpty()) {
            software = Client.Software.named(name);
            namesKafkaPython = name.equals("kafka-python");
        }
    }

    public void noteRelease(String version) {
        release = version.substring(0, Math.min(version.length(), MAX_RELEASE_LENGTH));
    }

    public void noteLogin(Greeted greeted) {
        hasOldestGreeting = greeted.inOldestVersion;
        firstCorrelationId += REQUESTS_OF_A_LOGIN + greeted.challenges;
        firstIdWithoutGreeting += REQUESTS_OF_A_LOGIN + greeted.challenges - 1;
    }

    /** For questions that no particular request bears on. */
    public Client client() {
        return client;
    }

    public void note(ApiKeys request, short version, int correlationId, long nowNanos) {
        if (request == ApiKeys.API_VERSIONS && version == 0) {
            hasOldestGreeting = true;
        }
        if ((request == ApiKeys.METADATA && (version == 5 || version == 6))
                || (request == ApiKeys.FIND_COORDINATOR && version == 2)) {
            asksInVersionsForOneBroker = true;
        }
        // Sarama asks in version 1 too if it is set to Kafka 0.11. So does kafka-python, but that counts its requests
        // from 1.
        boolean opensLikeSarama = version == 1 && !hasAsked && correlationId == 0;
        if ((request == ApiKeys.METADATA && (opensLikeSarama || (version >= 4 && version <= 11)))
                || (request == ApiKeys.FIND_COORDINATOR && version >= 1 && version <= 3)) {
            asksAsSomeSarama = true;
        }
        if (request == ApiKeys.SYNC_GROUP) {
            syncVersion = version;
        } else if (request == ApiKeys.OFFSET_FETCH) {
            offsetFetchVersion = version;
        }
        // librdkafka numbers its requests to a group's coordinator from 1, and counts on when it reconnects, even to
        // another node.
        if (!hasAsked && correlationId > firstCorrelationId) {
            reconnectedAtNanos = OptionalLong.of(nowNanos);
        }
        if (!hasAsked && request != ApiKeys.API_VERSIONS && correlationId == firstIdWithoutGreeting) {
            countsFromOne = true;
        }
        hasAsked = true;
        if (onlyAdministers && NOT_FOR_ADMINS.contains(request)) {
            onlyAdministers = false;
        }
        if (!producer && (request == ApiKeys.PRODUCE || request == ApiKeys.INIT_PRODUCER_ID)) {
            producer = true;
        }
        if (request == ApiKeys.ADD_PARTITIONS_TO_TXN || request == ApiKeys.ADD_OFFSETS_TO_TXN) {
            hasAddedSinceEnd = true;
        } else if (request == ApiKeys.END_TXN) {
            endFollowsAnAddition = hasAddedSinceEnd;
            hasAddedSinceEnd = false;
        }
    }
}
