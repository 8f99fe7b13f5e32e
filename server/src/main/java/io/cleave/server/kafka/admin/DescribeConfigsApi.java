package io.cleave.server.kafka.admin;

import io.cleave.common.ListTags;
import io.cleave.core.access.Permission;
import io.cleave.core.lifecycle.Losses;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.protocol.TopicResult;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.TopicAction;
import io.cleave.core.topic.settings.SettingRules;
import io.cleave.core.topic.settings.TopicSetting;
import io.cleave.core.topic.settings.TopicSettings;
import io.cleave.server.kafka.common.ConfigMessages;
import io.cleave.server.kafka.common.Refusal;
import io.cleave.server.kafka.common.TopicDirectory;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsSynonym;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigSource;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigType;
import org.jspecify.annotations.Nullable;

/** Gives topics' settings, and for a broker the defaults of those. Any node answers, by asking the topics' owners. */
record DescribeConfigsApi(TopicDirectory directory, Supplier<SettingRules> rules, Supplier<Table> tables) {
    /** As long as Metadata waits for a failover. */
    private static final Duration TIMEOUT = Duration.ofSeconds(4);

    /** Each takes about 1 KB of memory, for a few bytes in the request. */
    private static final int MAX_RESOURCES = 20_000;

    /** A description takes as much memory as so many names in other requests. */
    private static final long ENTRIES_PER_DESCRIPTION = 5;

    private static final Refusal TOO_MANY =
            new Refusal(Errors.INVALID_REQUEST, "describe " + MAX_RESOURCES + " topics at a time at most");
    private static final Refusal OTHER_RESOURCE =
            new Refusal(Errors.INVALID_REQUEST, "only topics and brokers have settings");

    void handle(KafkaRequest request, Executor thread) {
        if (request.hasLostItsClient()) {
            request.answerNothing();
            return;
        }
        DescribeConfigsRequestData asked = request.parse(new DescribeConfigsRequestData());
        request.memory()
                .holdEntries(asked.resources().size()
                        + ENTRIES_PER_DESCRIPTION * Math.min(asked.resources().size(), MAX_RESOURCES));
        DescribeConfigsResponseData response = new DescribeConfigsResponseData();
        SettingRules current = rules.get();
        List<Answer> open = new ArrayList<>();
        for (DescribeConfigsResource resource : asked.resources()) {
            Answer answer = new Answer(resource, asked.includeSynonyms(), current);
            response.results().add(answer.result);
            Refusal refusal = response.results().size() > MAX_RESOURCES ? TOO_MANY : objectionTo(request, resource);
            if (refusal != null) {
                answer.refuse(refusal);
            } else if (resource.resourceType() == ConfigResource.Type.TOPIC.id()) {
                open.add(answer);
            } else if (!resource.resourceName().isEmpty()) {
                // The empty name asks for what has been altered for all brokers, and nothing can be.
                answer.describeBroker(
                        Losses.firstSettingsVersion(tables.get()),
                        tables.get().unlistedPrefixes().stream()
                                .flatMap(prefix -> request.access().scope().visibleUnder(prefix).stream())
                                .toList());
            }
        }
        List<TopicOrder> checks = open.stream()
                .map(answer -> TopicOrder.of(TopicAction.CHECK, PartitionRef.named(answer.result.resourceName())))
                .toList();
        var unused = directory
                .submitThroughFailover(checks, System.nanoTime() + TIMEOUT.toNanos())
                .thenAccept(results -> thread.execute(() -> {
                    for (int i = 0; i < results.size(); i++) {
                        open.get(i).describeTopic(results.get(i), tables.get());
                    }
                    request.answer(response);
                }))
                .exceptionally(request::fail);
    }

    private static @Nullable Refusal objectionTo(KafkaRequest request, DescribeConfigsResource resource) {
        return switch (ConfigResource.Type.forId(resource.resourceType())) {
            case TOPIC -> Refusal.ofAccess(request, Permission.DESCRIBE, resource.resourceName(), 0);
            case BROKER -> null;
            default -> OTHER_RESOURCE;
        };
    }

    /** What is said of one topic or broker. */
    private static final class Answer {
        final DescribeConfigsResult result;
        private final @Nullable List<String> wantedKeys;
        private final boolean withSynonyms;
        private final SettingRules rules;

        Answer(DescribeConfigsResource resource, boolean withSynonyms, SettingRules rules) {
            this.withSynonyms = withSynonyms;
            this.rules = rules;
            wantedKeys = resource.configurationKeys();
            result = new DescribeConfigsResult()
                    .setResourceType(resource.resourceType())
                    .setResourceName(resource.resourceName())
                    .setErrorMessage(null);
        }

        void refuse(Refusal refusal) {
            result.setErrorCode(refusal.error().code()).setErrorMessage(refusal.message());
        }

        void describeTopic(TopicResult found, Table table) {
            Refusal refusal = Refusal.ofOrder(found.isDecided() ? found.outcome() : Outcome.NOT_OWNER);
            if (refusal != null) {
                refuse(refusal);
                return;
            }
            TopicSettings settings = found.settings().asShownFor(result.resourceName(), table);
            boolean wantsAll = wantedKeys == null || wantedKeys.isEmpty();
            for (TopicSetting setting :
                    wantsAll ? ConfigMessages.shownFor(settings, rules) : EnumSet.allOf(TopicSetting.class)) {
                var config = add(setting.key(), rules.valueOf(setting, settings), ConfigMessages.typeOf(setting))
                        .setConfigSource(ConfigMessages.sourceOf(setting, settings))
                        // MirrorMaker leaves such settings out, so it makes no second carrier or feed.
                        .setReadOnly(TopicSetting.FIXED.contains(setting));
                if (withSynonyms && settings.values().containsKey(setting)) {
                    config.synonyms().add(synonym(config.name(), config.value(), ConfigSource.TOPIC_CONFIG));
                }
                if (withSynonyms) {
                    config.synonyms()
                            .add(synonym(
                                    ConfigMessages.brokerKeyOf(setting),
                                    rules.defaultOf(setting),
                                    ConfigSource.DEFAULT_CONFIG));
                }
            }
        }

        void describeBroker(long lastLoss, List<String> unlisted) {
            for (TopicSetting setting : TopicSetting.values()) {
                add(ConfigMessages.brokerKeyOf(setting), rules.defaultOf(setting), ConfigMessages.typeOf(setting));
            }
            add("auto.create.topics.enable", "true", ConfigType.BOOLEAN.id());
            add("delete.topic.enable", "true", ConfigType.BOOLEAN.id());
            add("num.partitions", "1", ConfigType.INT.id());
            add("default.replication.factor", "3", ConfigType.INT.id());
            if (!unlisted.isEmpty()) {
                add(ListTags.UNLISTED_FAMILIES, String.join(" ", unlisted), ConfigType.STRING.id());
            }
            if (lastLoss != 0) {
                add(ListTags.LAST_LOSS, Long.toString(lastLoss), ConfigType.LONG.id());
            }
            result.configs().forEach(config -> config.setReadOnly(true));
        }

        private DescribeConfigsResourceResult add(String key, String value, byte type) {
            var config = new DescribeConfigsResourceResult()
                    .setName(key)
                    .setValue(value)
                    .setConfigType(type)
                    .setConfigSource(ConfigSource.DEFAULT_CONFIG.id())
                    .setDocumentation(null);
            if (wantedKeys == null || wantedKeys.isEmpty() || wantedKeys.contains(key)) {
                result.configs().add(config);
            }
            return config;
        }

        private static DescribeConfigsSynonym synonym(String key, String value, ConfigSource source) {
            return new DescribeConfigsSynonym().setName(key).setValue(value).setSource(source.id());
        }
    }
}
