package io.cleave.cli.cluster;

import io.cleave.cli.terminal.Columns;
import io.cleave.cli.terminal.Terminal;
import io.cleave.common.Credentials;
import io.cleave.core.access.Identity;
import io.cleave.core.access.Quota;
import io.cleave.core.access.Right;
import io.cleave.server.admin.api.AdminClient;
import io.cleave.server.admin.api.AdminException;
import io.cleave.server.admin.api.TokenChangeView;
import io.cleave.server.admin.api.TokenLimits;
import io.cleave.server.admin.api.TokenOrder;
import io.cleave.server.admin.api.TokenView;
import io.cleave.server.security.ScramVerifier;
import io.cleave.server.security.TokenFiles;
import io.cleave.server.security.Tokens;
import io.cleave.server.util.ConfigException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "token", description = "Adds, limits and revokes the tokens of a running, secure cluster.")
public final class TokenCommands {

    @Command(name = "list", description = "Lists the valid tokens, with their scopes and quotas.")
    void list(@Mixin Terminal terminal) {
        terminal.show(terminal.connect().tokens(), TokenCommands::table);
    }

    @Command(
            name = "add",
            description =
                    "Makes a token, writes it to files, and has every server accept it. One for --oauth or --certificate alone has no secret.",
            sortOptions = false,
            footer =
                    "%nExamples:%n  cleave token add billing --prefix billing. --read shared. --write-rate 10MB --max-topics 5000"
                            + "%n  cleave token add alice --right operator")
    void add(
            @Parameters(paramLabel = "NAME") String name,
            @Option(
                            names = "--right",
                            paramLabel = "client|viewer|operator",
                            defaultValue = "client",
                            description = "Default: client.")
                    Right right,
            @Mixin TokenLimitOptions limits,
            @Mixin IdentityOptions users,
            @Option(names = "--scram", description = "Its secret also works by SCRAM, with its name as the user.")
                    boolean scram,
            @Option(
                            names = "--dir",
                            paramLabel = "DIR",
                            defaultValue = ".",
                            description =
                                    "Where to write NAME.token, and a client's settings for Java and kcat. Default: here.")
                    Path folder,
            @Mixin Terminal terminal) {
        if (right == Right.CLIENT && limits.scope() == null) {
            throw new ConfigException(
                    "say what the token opens, with --prefix, --read, --write and so on, or with --all");
        }
        AdminClient admin = terminal.connect();
        List<String> allowed = users.given();
        if (!allowed.isEmpty() && !scram) {
            String unknown = Tokens.digest(Tokens.newSecret());
            TokenChangeView change = admin.addToken(
                    new TokenOrder(name, right.toString(), unknown, limits.scope(), limits.quota(), allowed));
            show(terminal, change, table(List.of(change.token())));
            limits.doubt().ifPresent(terminal::aside);
            return;
        }
        // The files come first, so that the cluster never accepts a secret that nobody has.
        TokenFiles files = new TokenFiles(folder, name);
        String secret = files.create(right, terminal.authority());
        if (scram) {
            allowed.add(ScramVerifier.of(secret).text());
        }
        try {
            TokenOrder order = new TokenOrder(
                    name, right.toString(), Tokens.digest(secret), limits.scope(), limits.quota(), allowed);
            show(terminal, admin.addToken(order), "The token is in " + files.token() + ".");
            limits.doubt().ifPresent(terminal::aside);
        } catch (AdminException e) {
            if (e.isRefusal()) {
                files.delete();
            }
            throw e;
        }
    }

    @Command(
            name = "limit",
            description =
                    "Changes a client token's quota, or replaces its whole scope. What isn't given stays as it is.",
            sortOptions = false,
            footer = "%nExample:%n  cleave token limit billing --write-rate 20MB --max-topics off")
    void limit(
            @Parameters(paramLabel = "NAME") String name, @Mixin TokenLimitOptions limits, @Mixin Terminal terminal) {
        TokenChangeView change = terminal.connect().limitToken(name, new TokenLimits(limits.scope(), limits.quota()));
        show(terminal, change, table(List.of(change.token())));
        limits.doubt().ifPresent(terminal::aside);
    }

    @Command(
            name = "allow",
            description = "Lets further identities use a client token's scope and quota.",
            sortOptions = false,
            footer = "%nExample:%n  cleave token allow billing --oauth billing-service --certificate CN=billing,O=Acme")
    void allow(
            @Parameters(paramLabel = "NAME") String name,
            @Mixin IdentityOptions users,
            @Option(
                            names = "--scram",
                            paramLabel = "FILE",
                            description = "NAME.token, whose secret then works by SCRAM too.")
                    @Nullable
                    Path secretFile,
            @Mixin Terminal terminal) {
        List<String> allowed = users.given();
        if (secretFile != null) {
            String secret = Credentials.read(terminal.authority(), secretFile).token();
            if (!Tokens.isWellFormed(secret)) {
                throw new ConfigException(secretFile + " doesn't hold a secret that Cleave has made");
            }
            allowed.add(ScramVerifier.of(secret).text());
        }
        change(terminal, name, allowed, List.of());
    }

    @Command(
            name = "disallow",
            description =
                    "Takes identities off a token. All of its connections are closed, and the others log in again.",
            sortOptions = false)
    void disallow(
            @Parameters(paramLabel = "NAME") String name,
            @Mixin IdentityOptions users,
            @Option(names = "--scram", description = "Its secret no longer works by SCRAM.") boolean scram,
            @Mixin Terminal terminal) {
        List<String> disallowed = users.given();
        if (scram) {
            disallowed.add(new Identity(Identity.Kind.SCRAM, "").text());
        }
        change(terminal, name, List.of(), disallowed);
    }

    private static void change(Terminal terminal, String name, List<String> allowed, List<String> disallowed) {
        if (allowed.isEmpty() && disallowed.isEmpty()) {
            throw new ConfigException("give --oauth, --certificate or --scram");
        }
        AdminClient admin = terminal.connect();
        // A mistyped identity mustn't look shut out.
        List<TokenView> before = disallowed.isEmpty() ? List.of() : admin.tokens();
        TokenChangeView change = admin.limitToken(name, new TokenLimits(null, null, allowed, disallowed));
        show(terminal, change, table(List.of(change.token())));
        if (before.contains(change.token())) {
            throw new ConfigException("the token allowed none of those identities, and is unchanged");
        }
    }

    @Command(
            name = "revoke",
            description = "Withdraws a token, and closes the connections that use it. Its secret can't be added again.")
    void revoke(@Parameters(paramLabel = "NAME") String name, @Mixin Terminal terminal) {
        show(terminal, terminal.connect().revokeToken(name), "The token '" + name + "' is revoked.");
    }

    private static void show(Terminal terminal, TokenChangeView change, String text) {
        terminal.show(change, unused -> text);
        if (!change.nodesBehind().isEmpty()) {
            terminal.aside("The change is committed, but nodes %s haven't confirmed it yet; 'cleave status' says why.\n"
                    .formatted(change.nodesBehind()));
        }
    }

    private static String table(List<TokenView> tokens) {
        return new Columns<TokenView>()
                .text("NAME", TokenView::name)
                .text("RIGHT", TokenView::right)
                .text(
                        "SCOPE",
                        token -> isClient(token) ? token.scope().toScope().describe() : "")
                .text(
                        "QUOTA",
                        token -> isClient(token)
                                ? token.quota().applyTo(Quota.NONE).describe()
                                : "")
                .text("ALLOWS", token -> String.join("; ", token.identities()))
                .of(tokens);
    }

    private static boolean isClient(TokenView token) {
        return token.right().equals(Right.CLIENT.toString());
    }
}
