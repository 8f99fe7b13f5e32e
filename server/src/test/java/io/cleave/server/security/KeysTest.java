package io.cleave.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.access.Quota;
import io.cleave.core.access.Right;
import io.cleave.core.access.Scope;
import io.cleave.core.access.Token;
import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Table;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeysTest {
    private KeyFolder folder;
    private Path file;
    private TokenDirectory keys;
    private String token;

    @BeforeEach
    void createKeys(@TempDir Path temporary) {
        folder = new KeyFolder(temporary.resolve("keys")).create();
        file = folder.addHost("127.0.0.1").resolve(Keys.TOKENS);
        keys = new TokenDirectory(new Keys(folder.serverFolder("127.0.0.1")), () -> Table.UNSEEDED);
        token = folder.credentials(Right.CLIENT).token();
    }

    @Test
    void aTokenEndsWhenItLeavesTheFileOrSecurityIsOff() {
        Optional<Keys> own = Optional.of(keys.keys());
        Token listed = keys.valid().values().iterator().next();

        assertThat(TokenDirectory.hasEnded(listed, own)).isFalse();
        assertThat(TokenDirectory.hasEnded(listed, Optional.empty())).isTrue();
        assertThat(TokenDirectory.hasEnded(Token.fromFile("gone", Right.CLIENT, "a".repeat(64)), own))
                .isTrue();
    }

    @Test
    void aTokenThatLeavesTheFileEndsAlthoughTheTableHasLimitsForIt() throws IOException {
        Token limited = keys.find(token).orElseThrow().limitedTo(Scope.under("a."), Quota.NONE);
        Table table = Table.UNSEEDED.apply(
                new Commit(1, 1, 1, 1, 0, "", "", List.of(new Change.Seed("keys", 1), new Change.PutToken(limited))));
        TokenDirectory both = new TokenDirectory(keys.keys(), () -> table);
        assertThat(both.find(token)).contains(limited);

        folder.revoke("client");
        Files.setLastModifiedTime(file, FileTime.fromMillis(1000));

        assertThat(both.find(token)).isEmpty();
        assertThat(both.valid()).doesNotContainKey(limited.digest());
    }

    /** Root can read any file, so a folder in its place stands for one with the wrong owner. */
    @Test
    void aRevocationCountsAsSoonAsTheFileCanBeRead() throws IOException {
        folder.revoke("client");
        FileTime installed = FileTime.fromMillis(1000);
        Path aside = Files.move(file, file.resolveSibling("aside"));
        Files.setLastModifiedTime(Files.createDirectory(file), installed);
        assertThat(keys.find(token)).isPresent();

        Files.delete(file);
        Files.setLastModifiedTime(Files.move(aside, file), installed);
        assertThat(keys.find(token)).isEmpty();
    }

    @Test
    void aRevocationCountsThoughTheFileKeptItsTime() throws IOException {
        FileTime before = Files.getLastModifiedTime(file);
        folder.revoke("client");
        Files.setLastModifiedTime(file, before);
        assertThat(keys.find(token)).isEmpty();
    }

    @Test
    void aNewTokenKeepsTheOnlyCopyOfATableTokenOfItsName() {
        String ofTheTable = new TokenFiles(folder.path(), "alice").create(Right.CLIENT, folder.authority());

        folder.addToken("alice", Right.OPERATOR);
        folder.revoke("alice");
        folder.addToken("alice", Right.OPERATOR);

        assertThat(folder.path().resolve("alice.token.old-1")).hasContent(ofTheTable);
        assertThat(folder.path().resolve("alice.kcat")).doesNotExist();
    }

    @Test
    void aDamagedFileLocksNobodyOut() throws IOException {
        Files.writeString(file, "half a copy");
        assertThat(keys.find(token)).isPresent();
    }
}
