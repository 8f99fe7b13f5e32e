package io.cleave.client.internal.append;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.client.internal.append.Writer.Written;
import io.cleave.client.model.ModelNetwork;
import io.cleave.core.ring.Ring;
import io.cleave.core.ring.TopicNames;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlowNodeTest {
    private final Writer writer = new Writer(Duration.ofSeconds(10));

    @Test
    void aQuietPartitionsAppendDoesNotWaitBehindThoseOfABusyOneOnTheSameNode() {
        Ring ring = writer.cluster.ring();
        String quiet = IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> "quiet-" + i)
                .filter(topic -> !ring.routeOf(TopicNames.hash(topic)).equals(ring.routeOf(TopicNames.hash("busy"))))
                .findFirst()
                .orElseThrow();
        writer.cluster.nameAsHot("busy");
        for (int i = 0; i < 30; i++) {
            writer.append("busy");
            writer.pass(Duration.ofMillis(i < 20 ? 1 : 250));
            writer.network.roundTrip(0);
        }
        Written waiting = writer.append("busy");

        Written passing = writer.append(quiet);
        writer.network.roundTrip(ModelNetwork.ASIDE);

        assertThat(passing.isAcknowledged()).isTrue();
        assertThat(waiting.isAcknowledged()).isFalse();
    }

    @Test
    void aNodeThatIsOnlyFarAwayGetsNoLongerGap() {
        for (int i = 0; i < 20; i++) {
            writer.append("a");
            writer.pass(Duration.ofMillis(18));
            writer.network.roundTrip(0);
        }
        int before = writer.network.requestsSent();
        writer.append("a");
        writer.pass(Duration.ofMillis(2));
        writer.append("b");

        assertThat(writer.network.requestsSent()).isEqualTo(before + 2);
    }

    @Test
    void aBusyWriterSendsASlowNodeMoreThanOneRequestInTheLongerGap() {
        int before = 0;
        for (int millis = 0; millis < 2000; millis++) {
            before = millis == 1000 ? writer.network.requestsSent() : before;
            writer.append("topic-" + millis % 20);
            writer.pass(Duration.ofMillis(1));
            for (int request = 0; millis % 50 == 0 && request < 10; request++) {
                writer.network.roundTrip(0);
            }
        }

        assertThat(writer.network.requestsSent() - before).isBetween(40, 200);
    }

    @Test
    void aWellFilledRequestDoesNotWaitOutTheLongerGap() {
        for (int i = 0; i < 20; i++) {
            writer.append("a");
            writer.pass(Duration.ofMillis(100));
            writer.network.roundTrip(0);
        }
        writer.append("a");
        int before = writer.network.requestsSent();
        for (int i = 1; i < RequestWindow.MIN_TOPICS; i++) {
            writer.append("topic-" + i);
        }
        assertThat(writer.network.requestsSent()).isEqualTo(before);

        writer.append("last");
        assertThat(writer.network.requestsSent()).isEqualTo(before + 1);
    }
}
