package io.cleave.server.kafka.clients;

import io.cleave.core.Release;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * Recognises the client of a request, by its software's name, the request's version or its {@code client.id}, and says how it
 * behaves. No other class knows a brand. Applications give their libraries other names, so a guard applies unless the client is known
 * to do without it, and a liberty is taken only with one that is known to bear it. Thread-safe.
 */
public final class Client {
    enum Software {
        JAVA,
        LIBRDKAFKA,
        SARAMA,
        CLEAVE,
        /** Any other name, such as those that librdkafka's bindings give. */
        UNKNOWN,
        UNNAMED;

        static Software named(String name) {
            if (name.equals(Release.SOFTWARE_NAME)) {
                return CLEAVE;
            }
            if (name.equals("apache-kafka-java")) {
                return JAVA;
            }
            if (name.equals("sarama")) {
                return SARAMA;
            }
            return name.contains("rdkafka") || name.startsWith("confluent-kafka") ? LIBRDKAFKA : UNKNOWN;
        }
    }

    private static final Pattern DEFAULT_ID_OF_KAFKA_PYTHON = Pattern.compile("kafka-python-[0-9.]+");

    /** KIP-951. */
    private static final short FIRST_PRODUCE_WITH_LEADERS = 10;

    /** A binding gives its own release first, and then the library's. */
    private static final Pattern LIBRDKAFKA_2_OR_LATER =
            Pattern.compile("(.*rdkafka-|(?!.*rdkafka-))([2-9]|[1-9][0-9])\\..*");

    private final ClientKind shown;
    private final ApiKeys request;
    private final short version;
    private final Supplier<String> clientId;

    /** @param clientId is asked only if nothing cheaper decides */
    public Client(ClientKind shown, ApiKeys request, short version, Supplier<String> clientId) {
        this.shown = shown;
        this.request = request;
        this.version = version;
        this.clientId = clientId;
    }

    // Connections

    /** Such a client finds a response's request by its id, and if an append of its times out, it stores others twice. */
    public boolean takesAnswersOutOfOrder() {
        return isLibrdkafka();
    }

    /** It shows its caller a refused admin call, but connects again by itself if it is closed between two calls. */
    public boolean isAdminThatReconnectsQuietly() {
        return isLibrdkafka() && shown.onlyAdministers;
    }

    /** NOT_CONTROLLER doesn't make it look again. A connection that has carried records or a member's requests has more to lose. */
    public boolean keepsItsControllerUntilHangUp() {
        return (isLibrdkafka() || (shown.software == Software.UNKNOWN && !shown.namesKafkaPython))
                && shown.onlyAdministers;
    }

    /** Other clients follow a node to its new address, and mind a lost connection more. */
    public boolean keepsItsConnectionToAnOldAddress() {
        return isJava();
    }

    /** After REBOOTSTRAP_REQUIRED it drops the answers that it has just read from other nodes, whose appends then hang. */
    public boolean losesAnswersWhenToldToRebootstrap() {
        return isJava();
    }

    /**
     * It may lose records when a partition or a group changes its broker. kafkajs repeats a refused send only at the brokers that haven't
     * answered it, and both it and Sarama drop their positions when they rejoin. So this holds for any client that names no software
     * and asks in a version that some release of those speaks, unless it greets as kafka-python and an old librdkafka do.
     */
    public boolean needsOneBroker() {
        return mayHaveAHome()
                && !shown.hasOldestGreeting
                && (shown.asksInVersionsForOneBroker || looksLikeSarama() || mayBeSarama());
    }

    /**
     * Whether another of its connections may be one that {@link #needsOneBroker}. kafka-python 2.1 to 2.3 names itself only on its first,
     * and must be shown the same leaders on all.
     */
    public boolean mayHaveAHome() {
        return mayKnowStandIns() || shown.namesKafkaPython;
    }

    // Appends

    /** When it times a batch out, it renumbers those behind it, and any of them that is stored already is stored again. */
    public boolean renumbersTimedOutBatches() {
        return isJava();
    }

    /** It may stop for good, or renumber its batches, unless it can number on in a topic that has forgotten it, as on Kafka. */
    public boolean mustResumeAfterBeingForgotten() {
        return !recoversFromRefusals();
    }

    /** Its retries may be cut into other batches than the first attempt. What looks like that from kafkajs is other records. */
    public boolean rebatchesRetries() {
        return looksLikeSarama();
    }

    /** On the I/O thread, for a batch without sequence numbers. */
    public void notePlainBatch() {
        if (!shown.hasSentPlainBatch) {
            shown.hasSentPlainBatch = true;
        }
    }

    /** False once the connection has shown that it is a consumer's. */
    public boolean mayAppend() {
        return shown.producer || shown.onlyAdministers;
    }

    /**
     * Whether a refused append names the new leader. franz-go 1.21.3 to 1.22.2 would stay with that node even when it has failed, and a
     * producer that {@link #hasBatchesToOvertake} must not hear of it so soon.
     */
    public boolean takesLeadersFromAppends() {
        return version >= FIRST_PRODUCE_WITH_LEADERS && (isJava() || isLibrdkafka()) && !hasBatchesToOvertake();
    }

    /** It sends a refused batch to the leader that the refusal names without a backoff, and asks for metadata too. */
    public boolean followsHintsAtOnce() {
        return version >= FIRST_PRODUCE_WITH_LEADERS && isJava();
    }

    /**
     * Without idempotence it puts refused batches back in their order, but sends to a new leader as soon as it hears of one. It may ask
     * for metadata over a connection that has carried no records.
     */
    public boolean mayOvertakeItsBatches() {
        return shown.software == Software.UNKNOWN || (isLibrdkafka() && (shown.producer || shown.onlyAdministers));
    }

    /** As kafka-python by default. Java and librdkafka would send a dropped batch again, behind the same later ones. */
    public boolean mayNeverRepeatItsPlainBatches() {
        return shown.hasSentPlainBatch && !isLibrdkafka();
    }

    /** Whether it may send to a new leader ahead of batches that this connection has carried, and that have yet to be refused. */
    public boolean hasBatchesToOvertake() {
        return shown.hasSentPlainBatch && mayOvertakeItsBatches();
    }

    /** Empty unless it {@link #hasBatchesToOvertake}. */
    public Optional<RefusedBatches> refusedBatches() {
        return hasBatchesToOvertake() ? Optional.of(shown.refusedBatches) : Optional.empty();
    }

    public WithheldLeaders withheldLeaders() {
        return shown.withheldLeaders;
    }

    // Fetches

    /** Even without a session, it lets a response leave out the partitions that have no news. */
    public boolean toleratesOmittedPartitions() {
        return isLibrdkafka();
    }

    /** kafkajs also rejoins its group then. It fetches over a connection of its own, which shows nothing but the version. */
    public boolean mayDropAResponseForOnePartitionsError() {
        return request == ApiKeys.FETCH && shown.software == Software.UNNAMED && version >= 7 && version <= 11;
    }

    /** It goes on from the start that an out-of-range answer names. Others would reset their positions to an end of the topic. */
    public boolean isToldOfGaps() {
        return shown.software == Software.CLEAVE;
    }

    /** kafka-python 2.0 throws from its poll if a partition's answer has a batch but no record. Sarama, with this version too, ignores it. */
    public boolean failsAtBatchWithoutRecords() {
        return request == ApiKeys.FETCH && version == 4 && !recoversFromRefusals() && !isLibrdkafka();
    }

    /** Whether a refused fetch names the new leader. librdkafka's recovery has been tested only by way of metadata, and franz-go may never leave that node. */
    public boolean takesLeadersFromFetches() {
        return isJava();
    }

    // Metadata

    /**
     * True only where that is certain. The connection is Cleave's own, or it has carried a producer's request from a library that
     * gives each producer connections of its own.
     */
    public boolean isNoConsumer() {
        return shown.software == Software.CLEAVE || (shown.producer && (isJava() || isLibrdkafka()));
    }

    /**
     * Its consumer gives up a topic that it has named, and its position there, if a list of all topics lacks it. Kafka Streams with a
     * pattern gives up its own internal topics.
     */
    public boolean dropsTopicsThatAListLacks() {
        return !isNoConsumer() && (mayBeLibrdkafka() || mayBeKafkaPython() || isStreamThread());
    }

    /** Among the clients that {@link #dropsTopicsThatAListLacks}, unrelated ones share it. */
    public static boolean isDefaultId(String clientId) {
        return clientId.isEmpty()
                || clientId.equals("rdkafka")
                || DEFAULT_ID_OF_KAFKA_PYTHON.matcher(clientId).matches();
    }

    /** After three of them its consumer waits for the next periodic refresh, which is minutes away. */
    public boolean givesUpOnMetadataAfterHangUps() {
        return isLibrdkafka();
    }

    /** Once it has had metadata, it never returns to its bootstrap list. It keeps a connection whose broker changes its address. */
    public boolean asksOnlyListedBrokers() {
        return request == ApiKeys.METADATA && mayBeKafkaPython();
    }

    /** kafka-python's producer begins with a list of all topics, and may ask for nothing else for minutes. Only its default id shows it. */
    public boolean listsTopicsButNeverGroups() {
        return asksOnlyListedBrokers() && clientId.get().startsWith("kafka-python-producer-");
    }

    /** When a broker's address changes, it loses the earlier one even from its bootstrap list. */
    public boolean mayForgetAnAddressThatChanges() {
        return isLibrdkafka() || (shown.software == Software.UNKNOWN && !shown.namesKafkaPython);
    }

    /**
     * It goes on dialling its group's last coordinator, even a dead one, unless metadata gives that a new address. aiokafka, which greets
     * in version 0, would stay at that address for good.
     */
    public boolean needsEvictedNodesListed() {
        return mayKnowStandIns() && looksLikeSarama() && !shown.hasOldestGreeting;
    }

    /** Whether another of its connections may be one that {@link #needsEvictedNodesListed}. */
    public boolean mayKnowStandIns() {
        return shown.software == Software.SARAMA || shown.software == Software.UNNAMED;
    }

    // Groups

    /** Whether it may go on without its group's offsets, or wait for them for ever, when it is told to ask another node. */
    public boolean mishandlesRefusedOffsetFetch() {
        return !recoversFromRefusals();
    }

    /**
     * It aborts a transaction whose only addition was refused, and stops for good if that is refused too. But it also aborts after
     * an unanswered commit, so this connection must have shown that a new transaction was begun. If a commit had come over another
     * connection since then, the coordinator would refuse this one's requests as late.
     */
    public boolean abortsWhatNeverBegan() {
        return isLibrdkafka() && shown.endFollowsAnAddition;
    }

    /**
     * It gives an aborted transaction's sequence numbers to the next, although those batches may be stored or under way. If its abort
     * is answered with UNKNOWN_PRODUCER_ID, it gets a new epoch and reports success.
     */
    public boolean canBeSentForAnEpochAfterAnAbort() {
        return isLibrdkafka() && LIBRDKAFKA_2_OR_LATER.matcher(shown.release).matches();
    }

    /** It never asks for its offsets again after a refusal, but does after a lost connection. */
    public boolean refetchesOffsetsOnlyAfterHangUp() {
        return mayBeLibrdkafka();
    }

    /**
     * After three refusals its producer and its admin client ask for a group's coordinator again only when some connection opens or
     * closes. So a transaction's offsets may never be sent.
     */
    public boolean stopsLookingForACoordinator() {
        return isLibrdkafka();
    }

    /** Its admin client goes on sending a group's changes to the first coordinator that it found, whatever that answers. */
    public boolean keepsItsFirstCoordinator() {
        return mayBeLibrdkafka();
    }

    /** It may rejoin its group when it loses its broker, and then start again at the end of each partition that has no commit. */
    public boolean mayLoseItsStartingPoints() {
        return !recoversFromRefusals() && !isLibrdkafka();
    }

    /** It gives each consumer connections of its own, and asks for a partition's end only in order to begin there. */
    public boolean asksOnlyForWhereItBegins() {
        return isKafkajsMember();
    }

    /** kafkajs does when its retries have run out, and often over a new connection, which shows only this version. */
    public boolean leavesBeforeItRestarts() {
        return request == ApiKeys.LEAVE_GROUP && version == 3 && shown.software == Software.UNNAMED;
    }

    /** It only logs the refusal, and commits again after its next batch. */
    public boolean dropsRefusedCommits() {
        return isKafkajsMember();
    }

    /** It repeats commits by itself, and may send them behind younger ones. */
    public boolean reordersCommits() {
        return mayBeLibrdkafka();
    }

    /** It means something only for a client that {@link #reordersCommits}. */
    public boolean hasReconnectedSince(long nanos) {
        return shown.reconnectedAtNanos.stream().anyMatch(at -> at - nanos > 0);
    }

    private boolean isJava() {
        return shown.software == Software.JAVA;
    }

    private boolean isLibrdkafka() {
        return shown.software == Software.LIBRDKAFKA;
    }

    /** Sarama 1.22 names no software, and may have any client id. No other client that is tested uses these versions. */
    private boolean hasSaramasVersion() {
        return (request == ApiKeys.PRODUCE && version == 3)
                || (request == ApiKeys.METADATA && (version == 5 || (version == 1 && mayBeSarama())))
                || (request == ApiKeys.OFFSET_FETCH && version == 1);
    }

    /** It opens every connection with ApiVersions: with a name, or before release 1.3 in version 0. */
    private boolean mayBeLibrdkafka() {
        return isLibrdkafka()
                || shown.software == Software.UNKNOWN
                || (shown.software == Software.UNNAMED && shown.hasOldestGreeting);
    }

    /** Only for a request for metadata. Up to release 2.3 it greets on its first connection alone, and release 2.0 names no software. */
    private boolean mayBeKafkaPython() {
        boolean isUpTo23 = version <= 1 || ((version == 7 || version == 8) && shown.countsFromOne);
        return shown.namesKafkaPython || (shown.software == Software.UNNAMED && isUpTo23 && !looksLikeSarama());
    }

    /** Streams puts this into every id of its consumers. */
    private boolean isStreamThread() {
        return isJava() && clientId.get().contains("-StreamThread-");
    }

    /** No release of Sarama combines these versions. */
    private boolean isKafkajsMember() {
        return shown.software == Software.UNNAMED
                && !shown.hasOldestGreeting
                && shown.syncVersion == 3
                && shown.offsetFetchVersion == 4;
    }

    /** Sarama has a client id by default, and an application that sets one gives its own name. */
    private boolean mayBeSarama() {
        return shown.asksAsSomeSarama && !clientId.get().isEmpty();
    }

    private boolean recoversFromRefusals() {
        return isJava() || shown.software == Software.CLEAVE;
    }

    private boolean looksLikeSarama() {
        return shown.software == Software.SARAMA
                || hasSaramasVersion()
                || (shown.software == Software.UNNAMED && clientId.get().equals("sarama"));
    }
}
