package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.protocol.Carried;
import io.cleave.core.protocol.Fed;
import io.cleave.core.sim.FeedScenariosTest.Family;
import io.cleave.core.table.Split;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A feeder's next offer takes the place of its last one's receipts. */
class WholeConfirmationsTest {
    @Test
    void onlyTheLastOfferOfABusyOwnerNeedsAReceipt() {
        Family.run(f -> {
            List<Fed.Receipt> receipts = new ArrayList<>();
            f.s.wire.tap(packet -> {
                if (packet.message() instanceof Fed.Receipts message) {
                    receipts.addAll(message.errands());
                }
            });
            for (int i = 0; i < 20; i++) {
                f.append();
                f.s.world.runFor(50 * MS);
            }

            assertThat(f.feedAfterAWhile()).hasSize(20);
            assertThat(receipts).extracting(Fed.Receipt::fedTo).containsExactly(20L);
        });
    }

    @Test
    void anOfferWhoseMemberHasLeftIsNotConfirmedWhole() {
        Family.run(f -> {
            var answers = f.hold(Carried.Replies.class::isInstance);
            f.append();
            f.s.await("the feed has taken the offer", () -> !answers.isEmpty());
            long partition = f.s.partitionOf(f.member.topic()).id();
            int elsewhere = IntStream.iterate(0, node -> node + 1)
                    .filter(node -> node != f.owner.id() && node != f.feedsOwner.id())
                    .findFirst()
                    .orElseThrow();
            f.s.start(new OperatorRequest.Move(
                    partition, List.of(elsewhere), new Split.Terms(1000, false, -1, "operator", ""), false));
            f.s.awaitRest();
            f.s.loseNothing();
            answers.forEach(f.s.wire::send);
            List<Long> confirmed = new ArrayList<>();
            f.s.wire.tap(packet -> {
                if (packet.message() instanceof Fed.Offers message
                        && packet.from().equals(f.owner.address())) {
                    message.errands().forEach(offer -> confirmed.add(offer.confirms()));
                }
            });
            f.s.start(new OperatorRequest.Move(
                    f.s.partitionOf(f.member.topic()).id(),
                    List.of(f.owner.id()),
                    new Split.Terms(1000, false, -1, "operator", ""),
                    false));
            f.s.awaitRest();
            f.append();
            f.s.world.runFor(SECOND);

            assertThat(confirmed).isNotEmpty().containsOnly(Fed.Offer.NONE);
            assertThat(f.feedAfterAWhile()).hasSize(2);
        });
    }
}
