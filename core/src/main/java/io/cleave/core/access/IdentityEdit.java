package io.cleave.core.access;

import java.util.ArrayList;
import java.util.List;

/** A change to who may use a token. Repeating it changes nothing more. */
public record IdentityEdit(List<Identity> allowed, List<Identity> disallowed) {
    public static final IdentityEdit NONE = new IdentityEdit(List.of(), List.of());

    public List<Identity> applyTo(List<Identity> before) {
        List<Identity> after = new ArrayList<>(before);
        disallowed.forEach(identity -> after.removeIf(identity::takesThePlaceOf));
        for (Identity identity : allowed) {
            if (!after.contains(identity)) {
                after.removeIf(identity::takesThePlaceOf);
                after.add(identity);
            }
        }
        return after;
    }
}
