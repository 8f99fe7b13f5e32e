package io.cleave.server.kafka.wire;

import static io.cleave.server.kafka.wire.PrecedenceTest.commit;
import static io.cleave.server.kafka.wire.PrecedenceTest.deletionToTheEnd;
import static io.cleave.server.kafka.wire.PrecedenceTest.edit;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.knownbugs.KnownBug;
import io.cleave.core.protocol.Directory;
import io.cleave.server.kafka.order.OtherNodes;
import io.cleave.server.kafka.order.Precedence;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A change was held up on a client's younger connection, and the client repeated it over its older one. */
class OlderRepeatsTest {
    private final Precedence here = new Precedence(OtherNodes.NONE);

    @Test
    void aNodeThatJoinsIsToldOfAnEditsRepeat() {
        Precedence eldest = new Precedence(OtherNodes.NONE);
        Asker older = Asker.throughGateway(eldest, 1, 120);
        assertThat(older.isServed(edit("t", 1)) && older.isServed(edit("t", 2))).isTrue();
        here.admitted();
        eldest.welcome(this::tellHere);
        boolean served = Asker.throughGateway(here, 2, 60).isServed(edit("t", 1));

        KnownBug.stillShows("older-repeat-forgotten", () -> assertThat(served).isFalse());
    }

    @Test
    void theRepeatStopsAHeldDeletionToTheEnd() {
        assertThat(Asker.throughGateway(here, 1, 120).isServed(deletionToTheEnd("t")))
                .isTrue();
        boolean served = Asker.throughGateway(here, 2, 60).isServed(deletionToTheEnd("t"));

        KnownBug.stillShows(
                "older-repeat-of-trim-or-commit", () -> assertThat(served).isFalse());
    }

    @Test
    void theRepeatStopsAHeldCommitOutsideAGroup() {
        assertThat(Asker.throughGateway(here, 1, 120).isServed(commit("t", ""))).isTrue();
        boolean served = Asker.throughGateway(here, 2, 60).isServed(commit("t", ""));

        KnownBug.stillShows(
                "older-repeat-of-trim-or-commit", () -> assertThat(served).isFalse());
    }

    private CompletableFuture<Boolean> tellHere(Directory.News news) {
        here.heard(news);
        return CompletableFuture.completedFuture(true);
    }
}
