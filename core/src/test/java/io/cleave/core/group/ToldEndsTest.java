package io.cleave.core.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.group.GroupRequest.Sender;
import io.cleave.core.knownbugs.KnownBug;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A model of Sarama, alone in a real group, whose sessions end at any moment. */
class ToldEndsTest {
    private static final String ID = "g";
    private static final OffsetKey KEY = new OffsetKey("t", 0);
    private static final long FIRST_END = 10;

    @Test
    void aGroupNeverCommitsPastARecordThatCameAfterItBeganUnlessItHasReadThat() {
        for (int seed = 0; seed < 400; seed++) {
            Random random = new Random(seed);
            Consumer consumer = new Consumer(random.nextBoolean(), random.nextBoolean());
            long wanted = consumer.wantsEnd ? FIRST_END : 0;
            for (int step = 0; step < 20; step++) {
                switch (random.nextInt(5)) {
                    case 0 -> consumer.end += 3;
                    case 1 -> consumer.beginSession();
                    case 2 -> consumer.fetch();
                    case 3 -> consumer.heartbeat();
                    default -> consumer.commit();
                }
                assertThat(consumer.read)
                        .as("seed %d", seed)
                        .allMatch(offset -> offset >= wanted)
                        .containsAll(LongStream.range(wanted, consumer.committed())
                                .boxed()
                                .toList());
            }
        }
    }

    @Test
    void aMemberThatRejoinedBeforeItsFirstHeartbeatIsSentBackWithoutFurtherRecords() {
        assertThat(readAfterAnEarlyRejoin(false)).containsExactly(FIRST_END);
    }

    @Test
    void soIsOneWhoseClientHasAnotherReader() {
        Set<Long> read = readAfterAnEarlyRejoin(true);

        KnownBug.stillShows(
                "sarama-skips-after-early-rejoin", () -> assertThat(read).containsExactly(FIRST_END));
    }

    @Test
    void onlyALeaveWithoutAFaultLetsTheGroupBeginAfresh() {
        Consumer consumer = new Consumer(true, false);
        consumer.fetch();
        consumer.heartbeat();

        consumer.ask(new GroupRequest.Leave(ID, List.of(consumer.member), true));
        assertThat(consumer.committed()).isEqualTo(FIRST_END);

        for (int i = 0; i < 2; i++) {
            consumer.member = Sender.NO_MEMBER;
            consumer.beginSession();
            consumer.ask(new GroupRequest.Leave(ID, List.of(consumer.member)));
            assertThat(consumer.coordinator.group().offsets()).isEmpty();
        }
    }

    private static Set<Long> readAfterAnEarlyRejoin(boolean sharesItsClient) {
        Consumer consumer = new Consumer(true, sharesItsClient);
        consumer.end++;
        consumer.beginSession();
        for (int i = 0; i < 3; i++) {
            consumer.fetch();
            consumer.heartbeat();
        }
        return consumer.read;
    }

    private static final class Consumer {
        final GroupCoordinator coordinator = new GroupCoordinator(Group.created(ID), false, new Random(1), 0);
        final Set<Long> read = new HashSet<>();
        final boolean wantsEnd;
        final boolean sharesItsClient;
        Sender member = Sender.NO_MEMBER;
        Beginnings home = new Beginnings();
        long end = FIRST_END;
        long position;
        boolean hasRead;
        long nanos;

        Consumer(boolean wantsEnd, boolean sharesItsClient) {
            this.wantsEnd = wantsEnd;
            this.sharesItsClient = sharesItsClient;
            beginSession();
        }

        void beginSession() {
            var client = new GroupMember.Client("c", "h", 60_000, 60_000);
            var joined = ask(new GroupRequest.Join(
                    ID, member, client, "consumer", Subscriptions.of(Map.of("range", Bytes.EMPTY)), false, true));
            member = new Sender(joined.memberId(), "", joined.generation());
            ask(new GroupRequest.Sync(ID, member, "", "", Map.of()));
            home = new Beginnings();
            hasRead = false;
            position = committed();
            if (position < 0) {
                home.toldNoOffset(KEY);
                if (sharesItsClient) {
                    home.fetched(KEY, end, nanos);
                }
                home.toldEnd(KEY, end);
                home.toldStart(KEY, 0);
                position = wantsEnd ? end : 0;
                store(home.dueBeforeTelling(List.of(KEY)));
            }
        }

        void fetch() {
            home.fetched(KEY, position, nanos);
            for (long last = Math.min(end, position + 12); position < last; position++) {
                read.add(position);
                hasRead = true;
            }
        }

        void heartbeat() {
            nanos += Beginnings.TIME_FOR_FIRST_FETCH.toNanos();
            store(home.dueInSessionAt(nanos));
        }

        void commit() {
            if (hasRead) {
                isAccepted(Map.of(KEY, new CommittedOffset(position, -1, "")));
            }
        }

        long committed() {
            CommittedOffset offset =
                    ask(new GroupRequest.FetchOffsets(ID, null)).offsets().get(KEY);
            return offset == null ? -1 : offset.offset();
        }

        private void store(Map<OffsetKey, CommittedOffset> points) {
            if (isAccepted(points)) {
                points.forEach(home::stored);
            }
        }

        private boolean isAccepted(Map<OffsetKey, CommittedOffset> offsets) {
            if (ask(new GroupRequest.CommitOffsets(ID, member, offsets)) == GroupError.NONE) {
                return true;
            }
            member = Sender.NO_MEMBER;
            beginSession();
            return false;
        }

        <R> R ask(GroupRequest<R> request) {
            List<R> answers = new ArrayList<>();
            var room = new GroupCoordinator.Room(true, true, 1 << 20);
            coordinator.begin(nanos, room);
            request.serve(coordinator, answers::add);
            for (int second = 0; second < 10 && answers.isEmpty(); second++) {
                nanos += 1_000_000_000L;
                coordinator.begin(nanos, room);
                coordinator.tick();
            }
            return answers.get(0);
        }
    }
}
