package io.cleave.server.security;

import io.cleave.common.Secrets;
import io.cleave.core.access.Identity;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import org.apache.kafka.common.security.scram.ScramCredential;
import org.apache.kafka.common.security.scram.internals.ScramFormatter;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;

/**
 * What a server keeps in order to check a token's secret by SCRAM: a salt, and the stored key and the server's key for each of
 * the two hashes. It lets nobody in. It begins as a secret does all the same, so that no log shows it.
 */
public final class ScramVerifier {
    /** The least that clients accept. More would only slow them, since a token is 256 random bits. */
    private static final int ITERATIONS = 4096;

    private static final int SALT_BYTES = 16;
    private static final List<ScramMechanism> MECHANISMS =
            List.of(ScramMechanism.SCRAM_SHA_256, ScramMechanism.SCRAM_SHA_512);
    private static final Pattern FORM =
            Pattern.compile(Secrets.PREFIX + "[0-9a-f]{32}(_[0-9a-f]{64}){2}(_[0-9a-f]{128}){2}");
    private static final HexFormat HEX = HexFormat.of();

    private ScramVerifier() {}

    public static Identity of(String secret) {
        byte[] salt = new byte[SALT_BYTES];
        new SecureRandom().nextBytes(salt);
        StringJoiner text = new StringJoiner("_", Secrets.PREFIX, "").add(HEX.formatHex(salt));
        try {
            for (ScramMechanism mechanism : MECHANISMS) {
                ScramFormatter formatter = new ScramFormatter(mechanism);
                ScramCredential credential = formatter.generateCredential(
                        salt, formatter.saltedPassword(secret, salt, ITERATIONS), ITERATIONS);
                text.add(HEX.formatHex(credential.storedKey())).add(HEX.formatHex(credential.serverKey()));
            }
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
        return new Identity(Identity.Kind.SCRAM, text.toString());
    }

    public static boolean isWellFormed(Identity verifier) {
        return FORM.matcher(verifier.name()).matches();
    }

    public static ScramCredential credentialIn(Identity verifier, ScramMechanism mechanism) {
        String[] parts = verifier.name().substring(Secrets.PREFIX.length()).split("_", -1);
        int first = 1 + 2 * MECHANISMS.indexOf(mechanism);
        return new ScramCredential(
                HEX.parseHex(parts[0]), HEX.parseHex(parts[first]), HEX.parseHex(parts[first + 1]), ITERATIONS);
    }
}
