package io.cleave.core.access;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A name belongs to the tenant whose token has the shortest prefix that matches it. A token for all names has no tenant. */
public final class TenantPrefixes {
    private final Map<String, String> tenantsByPrefix = new HashMap<>();
    private final int[] lengths;

    public TenantPrefixes(List<Token> tokens, Function<Scope, List<String>> prefixesOf) {
        for (Token token : tokens) {
            List<String> prefixes = prefixesOf.apply(token.scope());
            if (!prefixes.contains("")) {
                prefixes.forEach(prefix -> tenantsByPrefix.putIfAbsent(prefix, token.name()));
            }
        }
        lengths = tenantsByPrefix.keySet().stream()
                .mapToInt(String::length)
                .distinct()
                .sorted()
                .toArray();
    }

    /** The name of its token, or null if it belongs to nobody. */
    public @Nullable String tenantOf(String name) {
        for (int length : lengths) {
            String tenant = length <= name.length() ? tenantsByPrefix.get(name.substring(0, length)) : null;
            if (tenant != null) {
                return tenant;
            }
        }
        return null;
    }
}
