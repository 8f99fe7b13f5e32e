package io.cleave.server.security;

import io.cleave.client.Credentials;
import io.cleave.server.config.ConfigException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

/** Everything that a secure cluster needs, as an operator keeps it. docs/security.md says which file goes where. */
public record KeyFolder(Path path) {
    private static final String AUTHORITY_KEY = "ca.key";
    private static final int TOKEN_BYTES = 32;

    private static final String FOR_JAVA = """
            security.protocol=SASL_SSL
            ssl.truststore.type=PEM
            ssl.truststore.location=%s
            sasl.mechanism=PLAIN
            sasl.jaas.config=org.apache.kafka.common.security.plain.PlainLoginModule required username="%s" password="%s";
            """;

    private static final String FOR_KCAT = """
            security.protocol=SASL_SSL
            ssl.ca.location=%s
            sasl.mechanism=PLAIN
            sasl.username=%s
            sasl.password=%s
            """;

    public KeyFolder {
        path = path.toAbsolutePath().normalize();
    }

    public boolean exists() {
        return Files.exists(authority());
    }

    /** Makes an authority, and a token for each right, named after it. */
    public KeyFolder create() {
        if (exists()) {
            throw new ConfigException(path + " has keys already; 'cleave keys add-host' and 'add-token' add to them");
        }
        try {
            Authority authority = Authority.create();
            write(path.resolve(AUTHORITY_KEY), authority.secretPem());
            write(authority(), authority.certificatePem());
        } catch (IOException | GeneralSecurityException e) {
            throw new ConfigException("can't make keys in " + path + ": " + e);
        }
        save(Tokens.NONE);
        Arrays.stream(Right.values()).forEach(right -> addToken(right.toString(), right));
        return this;
    }

    /** The certificate by which callers recognise the cluster. It is no secret. */
    public Path authority() {
        return path.resolve(Keys.AUTHORITY);
    }

    public Path tokenFile(String name) {
        return path.resolve(name + ".token");
    }

    /** With the token that {@link #create} made for this right. */
    public Credentials credentials(Right right) {
        return Credentials.read(authority(), tokenFile(right.toString()));
    }

    /** The {@code security.dir} of the processes whose {@code host} this is. */
    public Path serverFolder(String host) {
        return path.resolve("servers").resolve(host);
    }

    /** Gives a host a new key and certificate, in place of any that it had. */
    public Path addHost(String host) {
        if (!host.matches("[\\w:][\\w.:-]*")) {
            throw new ConfigException("'" + host + "' is not a host's name or address");
        }
        Path folder = serverFolder(host);
        try {
            Authority authority = Authority.parse(Files.readString(path.resolve(AUTHORITY_KEY)));
            List<String> names = host.equals("127.0.0.1") ? List.of(host, "localhost") : List.of(host);
            write(folder.resolve(Keys.IDENTITY), authority.issue(names));
            write(folder.resolve(Keys.AUTHORITY), Files.readString(authority()));
        } catch (IOException | GeneralSecurityException e) {
            throw new ConfigException("can't make a certificate with the authority in " + path + ": " + e);
        }
        write(folder.resolve(Keys.TOKENS), tokens().text());
        return folder;
    }

    public Path addToken(String name, Right right) {
        if (!name.matches(Tokens.NAME) || tokens().has(name)) {
            throw new ConfigException(
                    "a token's name must be new, and made of up to 64 letters, digits and . _ - @, unlike '%s'"
                            .formatted(name));
        }
        byte[] random = new byte[TOKEN_BYTES];
        new SecureRandom().nextBytes(random);
        String token = "cleave1_" + HexFormat.of().formatHex(random);
        write(tokenFile(name), token + "\n");
        if (right == Right.CLIENT) {
            write(path.resolve(name + ".properties"), FOR_JAVA.formatted(authority(), name, token));
            write(path.resolve(name + ".kcat"), FOR_KCAT.formatted(authority(), name, token));
        }
        save(tokens().with(name, right, token));
        return tokenFile(name);
    }

    public void revoke(String name) {
        if (!tokens().has(name)) {
            throw new ConfigException(
                    "no token is called '" + name + "'; " + path.resolve(Keys.TOKENS) + " lists them");
        }
        save(tokens().without(name));
    }

    private Tokens tokens() {
        return Tokens.read(path.resolve(Keys.TOKENS));
    }

    private void save(Tokens tokens) {
        write(path.resolve(Keys.TOKENS), tokens.text());
        try (Stream<Path> servers = Files.list(Files.createDirectories(path.resolve("servers")))) {
            servers.filter(Files::isDirectory).forEach(server -> write(server.resolve(Keys.TOKENS), tokens.text()));
        } catch (IOException e) {
            throw new ConfigException("can't list the servers in " + path + ": " + e);
        }
    }

    /** By way of a temporary file, which only its owner can read, and which a running server never sees half of. */
    private static void write(Path file, String text) {
        try {
            Path draft = Files.createTempFile(Files.createDirectories(file.resolveSibling("")), ".new", "");
            Files.move(Files.writeString(draft, text), file, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new ConfigException("can't write " + file + ": " + e);
        }
    }
}
