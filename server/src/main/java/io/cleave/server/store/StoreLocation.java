package io.cleave.server.store;

import io.cleave.common.HostNames;
import io.cleave.core.ring.Address;
import io.cleave.server.config.Config;
import io.cleave.server.config.Setting;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Where a cluster's table is kept. A copy of a store has the same contents as the original, so only this tells them apart.
 *
 * @param members each as HOST:PORT
 */
public record StoreLocation(List<String> members, String root) {
    public static final StoreLocation UNKNOWN = new StoreLocation(List.of(), "");

    private static final int MAX_MEMBERS = 32;

    public static StoreLocation of(Config config) {
        return new StoreLocation(
                config.addresses(Setting.STORE_MEMBERS).stream()
                        .map(Address::toString)
                        .toList(),
                config.text(Setting.STORE_ROOT));
    }

    /** Whether this has the other's root and most of its members, under any name. It may look names up. */
    public boolean coversMostOf(StoreLocation other) {
        int half = other.members.size() / 2;
        return root.equals(other.root)
                && (other.members.stream().filter(members::contains).count() > half
                        || other.resolved().stream()
                                        .filter(resolved()::contains)
                                        .count()
                                > half);
    }

    /** Adds the other's members, since processes may know one store by different addresses. The oldest are forgotten. */
    public StoreLocation with(StoreLocation other) {
        List<String> all = Stream.concat(members.stream(), other.members.stream())
                .distinct()
                .toList();
        return new StoreLocation(all.subList(Math.max(0, all.size() - MAX_MEMBERS), all.size()), other.root);
    }

    /** Leaves out the other's members, under any name. */
    public StoreLocation without(StoreLocation other) {
        return new StoreLocation(
                members.stream()
                        .filter(each -> !other.coversMostOf(new StoreLocation(List.of(each), other.root)))
                        .toList(),
                root);
    }

    String connectString() {
        return String.join(",", members);
    }

    private Set<InetSocketAddress> resolved() {
        return members.stream()
                .map(Address::parse)
                .map(HostNames.SYSTEM::resolve)
                .collect(Collectors.toSet());
    }

    @Override
    public String toString() {
        return "store.members=%s and store.root=%s".formatted(connectString(), root);
    }
}
