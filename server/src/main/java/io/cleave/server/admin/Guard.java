package io.cleave.server.admin;

import io.cleave.server.admin.api.AdminException;
import io.cleave.server.security.Keys;
import io.cleave.server.security.Right;
import io.cleave.server.security.Tokens;
import java.util.Optional;

/** Decides whether a call may be made, and in whose name. Without keys, anybody may do anything, in any name. */
final class Guard {
    private final Optional<Keys> keys;

    Guard(Optional<Keys> keys) {
        this.keys = keys;
    }

    /**
     * The call in the name of its token's holder. A forwarded call brings the caller's own token along, so the lease
     * holder needn't take another process's word for who it was.
     */
    Call admit(Call call) {
        if (keys.isEmpty() || isPublic(call)) {
            return call;
        }
        Tokens.Holder holder = keys.get()
                .holderOf(call.token())
                .orElseThrow(() -> new AdminException(
                        AdminException.UNAUTHENTICATED,
                        "unauthenticated",
                        "this needs a viewer's or an operator's token, as 'Authorization: Bearer TOKEN'"));
        Right needed = call.method().equals("GET") ? Right.VIEWER : Right.OPERATOR;
        if (!holder.right().includes(needed)) {
            throw new AdminException(
                    403,
                    "forbidden",
                    "the token of '%s' has the right '%s', and this needs '%s'"
                            .formatted(holder.name(), holder.right(), needed));
        }
        return call.madeBy(holder.name());
    }

    /** The console's own files say nothing about the cluster, and it takes them to ask for a token. */
    private static boolean isPublic(Call call) {
        return Console.isFile(call)
                || (call.method().equals("GET") && call.path().equals("/livez"));
    }
}
