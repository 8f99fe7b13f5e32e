package io.cleave.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CredentialsTest {
    private static final String DIGITS = "5e".repeat(32);
    private static final String SECRET = Secrets.PREFIX + DIGITS;

    @ParameterizedTest
    @ValueSource(strings = {"# Ada's\n%s\n", "%s\nmore", "password=\"%s\"", "%s # Ada's"})
    void aFileWithMoreThanATokenIsRefusedWithoutBeingQuoted(String form, @TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve("token"), form.formatted(SECRET));
        assertRefusedInSecret(() -> Credentials.read(folder, file));
        assertRefusedInSecret(() -> new Credentials(folder, form.formatted(SECRET)).checkedToken());

        Files.writeString(file, "\uFEFF" + SECRET + "\r\n");
        assertThat(Credentials.read(folder, file).checkedToken()).isEqualTo(SECRET);
    }

    @Test
    void aTokenInThePlaceOfItsFileIsNotQuoted(@TempDir Path folder) {
        assertRefusedInSecret(() -> Credentials.read(folder, folder.resolve(SECRET)));
    }

    private static void assertRefusedInSecret(ThrowingCallable call) {
        assertThatThrownBy(call)
                .isInstanceOf(IllegalArgumentException.class)
                .hasNoCause()
                .hasMessageNotContaining(DIGITS);
    }
}
