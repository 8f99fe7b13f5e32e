package io.cleave.core.protocol;

import java.util.List;

/**
 * A client, as its consumer groups know it.
 *
 * @param groupPrefixes of the groups that its token may use, so that no other tenant's member passes for it
 */
public record Reader(String host, String clientId, List<String> groupPrefixes) {
    /** Builds up to dd0c27e find no member for it. */
    public static final String ANY_HOST = "*";

    public Reader atAnyHost() {
        return new Reader(ANY_HOST, clientId, groupPrefixes);
    }
}
