package io.cleave.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class TokenLimitOptionsTest {
    @Test
    void aPrefixThatLooksLikeAListIsPointedOut() {
        assertThat(parsed("--prefix", "a.", "--read", "b.,c.").doubt().orElseThrow())
                .contains("'b.,c.' was taken as one prefix");
        assertThat(parsed("--prefix", "a.", "--prefix", "b.").doubt()).isEmpty();
    }

    private static TokenLimitOptions parsed(String... words) {
        return CommandLine.populateCommand(new TokenLimitOptions(), words);
    }
}
