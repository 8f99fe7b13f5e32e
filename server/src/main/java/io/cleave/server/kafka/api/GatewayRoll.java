package io.cleave.server.kafka.api;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.cleave.common.Tags;
import io.cleave.core.bytes.MalformedException;
import io.cleave.core.ring.Address;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.types.RawTaggedField;

/**
 * Where gateways learn of each other. Each announces its address to one node every few seconds, and is told those that were announced
 * with the same token. Nothing is stored. Thread-safe.
 */
public final class GatewayRoll {
    /** A client needs only one that is up. */
    public static final int MAX_GATEWAYS = 16;

    public static final Duration ANNOUNCED_EVERY = Duration.ofSeconds(5);
    private static final int MAX_CIRCLES = 1024;
    private static final int MAX_LINE_LENGTH = 300;

    private record Circle(String token, String network) {}

    private final Cache<Circle, Set<String>> circles =
            CacheBuilder.newBuilder().maximumSize(MAX_CIRCLES).build();

    public static ApiMessage announcement(String network, Address gateway) {
        return withLines(new DescribeClusterRequestData(), List.of(network, gateway.toString()));
    }

    /** A node of an earlier build names none. */
    public static List<Address> gatewaysIn(DescribeClusterResponseData response) {
        return linesOf(response).stream()
                .map(line -> Address.parse(line).withoutBrackets())
                .toList();
    }

    /** A set of the latest addresses, which forgets each unless it is added again in time. */
    public static <T> Set<T> newRoll(Duration kept) {
        return Collections.newSetFromMap(CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .maximumSize(MAX_GATEWAYS)
                .expireAfterWrite(kept)
                .<T, Boolean>build()
                .asMap());
    }

    /** @param otherwise serves a DescribeCluster request that is no announcement */
    public void handle(KafkaRequest request, Runnable otherwise) {
        List<String> lines = linesOf(request.parse(new DescribeClusterRequestData()));
        if (lines.isEmpty()) {
            otherwise.run();
            return;
        }
        if (lines.size() != 2 || lines.stream().anyMatch(line -> line.length() > MAX_LINE_LENGTH)) {
            throw new MalformedException("a gateway's announcement must have a short network and a short address");
        }
        String address = Address.parse(lines.get(1)).toString();
        Set<String> roll = circles.asMap()
                .computeIfAbsent(
                        new Circle(request.access().principalName(), lines.get(0)),
                        absent -> newRoll(ANNOUNCED_EVERY.multipliedBy(3)));
        roll.add(address);
        request.answer(withLines(new DescribeClusterResponseData(), List.copyOf(roll)));
    }

    private static ApiMessage withLines(ApiMessage message, List<String> lines) {
        byte[] text = String.join("\n", lines).getBytes(StandardCharsets.UTF_8);
        message.unknownTaggedFields().add(new RawTaggedField(Tags.GATEWAYS, text));
        return message;
    }

    private static List<String> linesOf(ApiMessage message) {
        return message.unknownTaggedFields().stream()
                .filter(field -> field.tag() == Tags.GATEWAYS)
                .flatMap(field -> new String(field.data(), StandardCharsets.UTF_8).lines())
                .limit(MAX_GATEWAYS)
                .toList();
    }
}
