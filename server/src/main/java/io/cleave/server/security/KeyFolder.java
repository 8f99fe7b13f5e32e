package io.cleave.server.security;

import io.cleave.common.Credentials;
import io.cleave.common.TextFile;
import io.cleave.core.access.Right;
import io.cleave.core.ring.Address;
import io.cleave.server.util.ConfigException;
import io.cleave.server.util.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Everything that a secure cluster needs, as an operator keeps it. docs/operating/security.md says which file goes where. */
public record KeyFolder(Path path) {
    private static final String AUTHORITY_KEY = "ca.key";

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
        return path.resolve("servers").resolve(Address.withoutBrackets(host));
    }

    /** Gives a host a new key and certificate, in place of any that it had. */
    public Path addHost(String host) {
        return issue(host, false);
    }

    /** The {@code --security-dir} of the gateways that clients reach at this host. */
    public Path gatewayFolder(String host) {
        return serverFolder(Address.withoutBrackets(host) + "+gateway");
    }

    /** Like {@link #addHost}, but the certificate doesn't make its holder a member of the cluster. */
    public Path addGateway(String host) {
        return issue(host, true);
    }

    private Path issue(String given, boolean forGateway) {
        String host = Address.withoutBrackets(given);
        if (!host.matches("(\\*\\.)?[\\w:][\\w.:-]*")) {
            throw new ConfigException("'" + given + "' is not a host's name or address");
        }
        Path folder = forGateway ? gatewayFolder(host) : serverFolder(host);
        try {
            Authority authority = Authority.parse(TextFile.read(path.resolve(AUTHORITY_KEY)));
            List<String> names =
                    host.equals("127.0.0.1") || host.equals("::1") ? List.of(host, "localhost") : List.of(host);
            write(
                    folder.resolve(Keys.IDENTITY),
                    forGateway ? authority.issueForGateway(names) : authority.issue(names));
            write(folder.resolve(Keys.AUTHORITY), TextFile.read(authority()));
        } catch (IOException | GeneralSecurityException e) {
            throw new ConfigException("can't make a certificate with the authority in " + path + ": " + e);
        }
        write(folder.resolve(Keys.TOKENS), tokens().text());
        return folder;
    }

    public Path addToken(String name, Right right) {
        return addToken(name, right, earlier -> {});
    }

    /** @param setAside hears where the secret of an earlier token of this name has been moved to */
    public Path addToken(String name, Right right, Consumer<Path> setAside) {
        if (tokens().has(name)) {
            throw new ConfigException("there is a token called '" + name + "' already");
        }
        TokenFiles files = new TokenFiles(path, name);
        files.setAside().ifPresent(ending -> setAside.accept(Path.of(files.token() + ending)));
        String token = files.create(right, authority());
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
    static void write(Path file, String text) {
        try {
            Path draft = Files.createTempFile(Disk.createFolders(file.resolveSibling("")), ".new", "");
            Disk.replace(file, Files.writeString(draft, text));
        } catch (IOException e) {
            throw new ConfigException("can't write " + file + ": " + e);
        }
    }
}
