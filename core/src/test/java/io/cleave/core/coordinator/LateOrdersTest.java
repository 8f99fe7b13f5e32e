package io.cleave.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.access.IdentityEdit;
import io.cleave.core.access.Quota;
import io.cleave.core.access.Right;
import io.cleave.core.access.Scope;
import io.cleave.core.access.Token;
import io.cleave.core.coordinator.ScriptedCluster.Actor;
import io.cleave.core.coordinator.request.Basis;
import io.cleave.core.coordinator.request.OperatorAnswer;
import io.cleave.core.coordinator.request.OperatorAnswer.Reason;
import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.coordinator.request.OperatorRequest.Abort;
import io.cleave.core.coordinator.request.OperatorRequest.AcceptLoss;
import io.cleave.core.coordinator.request.OperatorRequest.AddToken;
import io.cleave.core.coordinator.request.OperatorRequest.Divide;
import io.cleave.core.coordinator.request.OperatorRequest.Drain;
import io.cleave.core.coordinator.request.OperatorRequest.Hold;
import io.cleave.core.coordinator.request.OperatorRequest.LimitToken;
import io.cleave.core.coordinator.request.OperatorRequest.Move;
import io.cleave.core.coordinator.request.OperatorRequest.RaiseFormatLevel;
import io.cleave.core.coordinator.request.OperatorRequest.RevokeToken;
import io.cleave.core.coordinator.request.OperatorRequest.SetPace;
import io.cleave.core.coordinator.request.OperatorRequest.SetPolicy;
import io.cleave.core.coordinator.request.OperatorRequest.SetRetention;
import io.cleave.core.protocol.Control;
import io.cleave.core.ring.Address;
import io.cleave.core.rollback.EpochChange;
import io.cleave.core.rollback.TableMark;
import io.cleave.core.table.Change;
import io.cleave.core.table.Family;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.PastOrders;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Policy;
import io.cleave.core.table.Split;
import io.cleave.core.table.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Operators' orders that arrive late, twice, or at the same time as others. */
class LateOrdersTest {
    private static final long WEEK = 7 * 86_400_000L;
    private static final Split.Terms HELD = new Split.Terms(0, true, -1, "ada", "");

    private final ScriptedCluster stage = new ScriptedCluster();

    /** An order as it is sent, of which a copy may arrive at any later time. */
    private record Sent(OperatorRequest request, Basis basis) {}

    /** A new kind of request fails here until it has an example, and then until it has subjects. */
    @Test
    void everyKindOfRequestIsNotedWhenGrantedSoThatItsOldCopiesAreKnown() {
        stage.copied = 0;
        long split = stage.split(0).id();
        Token client = token("team", Right.CLIENT, 1);
        List<OperatorRequest> examples = List.of(
                ScriptedCluster.divide(1, 2, HELD),
                new Move(2, List.of(), HELD, false),
                new SetPace(split, 5, "ada"),
                new Hold(split, true, "ada"),
                new Abort(split, "ada"),
                new SetPolicy(Policy.OFF, "ada"),
                new OperatorRequest.Pin(3, false, "ada"),
                retention(WEEK),
                new AddToken(client, "ada"),
                topics(client, 5),
                new RevokeToken(client, List.of(), "ada"),
                new Drain(5, true, "ada"),
                new RaiseFormatLevel(FormatLevel.SECOND, "ada"),
                new OperatorRequest.AddFamily(new Family("shipment.", true), "ada"),
                new OperatorRequest.RemoveFamily("shipment.", "ada"),
                new AcceptLoss(4, "ada"));
        assertThat(examples.stream().<Class<?>>map(Object::getClass))
                .containsExactlyInAnyOrderElementsOf(
                        kinds(OperatorRequest.class).toList());

        for (OperatorRequest example : examples) {
            PastOrders before = stage.table.pastOrders();
            give(example);
            assertThat(stage.table.pastOrders()).as("after %s", example).isNotEqualTo(before);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void noOldCopyChangesAnythingWheneverAndWhereverItArrives(int seed) {
        Random random = new Random(seed);
        stage.copied = 0;
        Token client = token("team", Right.CLIENT, 1);
        List<Sent> sent = new ArrayList<>(List.of(give(new AddToken(client, "ada"))));
        sent.add(give(ScriptedCluster.divide(0, 2, HELD)));
        for (int step = 0; step < 60; step++) {
            long split = operatorsSplits().stream()
                    .filter(each -> each.phase().isOpen())
                    .findFirst()
                    .orElseThrow()
                    .id();
            int value = random.nextInt(3);
            OperatorRequest next = switch (random.nextInt(8)) {
                case 0 -> retention(10_000L << value);
                case 1 -> new SetRetention(null, (long) value << 40, true, "ada");
                case 2 -> new Hold(split, value > 0, "ada");
                case 3 -> new SetPace(split, value, "ada");
                case 4 -> new SetPolicy(new Policy(value * 1000, 0, 60_000, 60_000, 1), "ada");
                case 5 -> topics(client, value);
                case 6 -> new Drain(idleNode(), value == 0, "ada");
                default -> new Abort(split, "ada");
            };
            sent.add(give(next));
            if (next instanceof Abort) {
                sent.add(give(ScriptedCluster.divide(0, 2, HELD)));
            }
            if (random.nextInt(10) == 0) {
                stage.replaceCoordinator();
                stage.run(1000);
            }
            List<Object> confirmed = whatOperatorsDecide();
            for (int copies = 0; copies < 3; copies++) {
                Sent old = sent.get(random.nextInt(sent.size()));
                deliver(old);
                assertThat(whatOperatorsDecide()).as("after a copy of %s", old).isEqualTo(confirmed);
            }
        }
    }

    @Test
    void anOrderThatFindsNothingToChangeStillOvertakesAnOlderOne() {
        give(retention(WEEK));
        Sent abandoned = send(retention(10_000));
        give(retention(WEEK));

        assertRefused(deliver(abandoned), Reason.OVERTAKEN);
        assertThat(stage.table.retention().ageMs()).isEqualTo(WEEK);
    }

    @Test
    void anAssumedBasisServesOnlyAnOrderThatCanUndoNoOther() {
        assertThat(deliver(withoutBasis(retention(10_000)))).isInstanceOf(OperatorAnswer.OfRetention.class);
        assertThat(deliver(withoutBasis(retention(10_000)))).isInstanceOf(OperatorAnswer.OfRetention.class);
        assertRefused(deliver(withoutBasis(retention(WEEK))), Reason.NEEDS_BASIS);
    }

    @Test
    void anOrderThatIsOvertakenInOnePartStillSettlesTheOther() {
        Sent abandoned = send(new SetRetention(null, 1L << 40, true, "ada"));
        Sent both = send(new SetRetention(WEEK, 0L, true, "ada"));
        give(retention(WEEK));

        assertThat(deliver(both)).isInstanceOf(OperatorAnswer.OfRetention.class);
        assertRefused(deliver(abandoned), Reason.OVERTAKEN);
    }

    @Test
    void aRepeatWhoseFirstCopyWasGrantedSucceedsUnderTheNextLeaseHolder() {
        Sent order = give(retention(10_000));
        stage.replaceCoordinator();

        assertThat(deliver(order)).isInstanceOf(OperatorAnswer.OfRetention.class);
    }

    @Test
    void theRefusalOfARepeatHoldsForTheCopyThatIsStillOnItsWay() {
        Sent first = send(new Drain(6, true, "ada"));
        assertRefused(stage.ask(first.request(), first.basis().again()), Reason.UNKNOWN);
        stage.nodes.add(new Actor(6));
        stage.run(1000);

        assertRefused(deliver(first), Reason.OVERTAKEN);
    }

    @Test
    void aRepeatThatMeetsWhatItsFirstCopyDidIsNotRefusedAsIfNothingHadBeenDone() {
        Sent first = give(ScriptedCluster.divide(1, 2, HELD));

        assertRefused(stage.ask(first.request(), first.basis().again()), Reason.OVERTAKEN);
    }

    @Test
    void anOrderOlderThanWhatTheTableRemembersIsRefused() {
        Sent abandoned = send(retention(10_000));
        give(retention(WEEK));
        List<String> others = IntStream.range(0, PastOrders.SUBJECTS_KEPT)
                .mapToObj(n -> "other/" + n)
                .toList();
        stage.commit(new Change.Ordered(others), stage.table.ringVersion());
        stage.replaceCoordinator();

        assertRefused(deliver(abandoned), Reason.OVERTAKEN);
        give(retention(10_000));
    }

    @Test
    void anOrderFromBeforeARestoreIsRefused() {
        Table backup = stage.table;
        give(retention(2 * WEEK));
        Sent abandoned = send(retention(10_000));
        stage.table = new Table(EpochChange.after(backup.snapshot(), TableMark.NONE, 1000));
        stage.replaceCoordinator();

        assertRefused(deliver(abandoned), Reason.OVERTAKEN);
    }

    @Test
    void aLateAcceptanceGivesUpNoDiskThatCameAndWentSince() {
        long first = stage.member(1).info().disk();
        Sent abandoned = send(new AcceptLoss(1, "ada"));
        for (long disk : new long[] {7, first}) {
            stage.nodes.set(1, new Actor(1, disk));
            stage.runUntil(() -> stage.member(1).info().disk() == disk);
        }

        assertRefused(deliver(abandoned), Reason.OVERTAKEN);
    }

    @Test
    void anAcceptanceOutlastsTheAdmissionOfItsOwnDisk() {
        stage.diskObjections.put(1, "must wait");
        stage.nodes.set(1, new Actor(1, 7));
        stage.run(5000);
        Sent order = send(new AcceptLoss(1, "ada"));
        assertRefused(deliver(withoutBasis(order.request())), Reason.NEEDS_BASIS);
        stage.diskObjections.clear();
        stage.runUntil(() -> stage.member(1).info().disk() == 7);

        assertThat(deliver(order)).isInstanceOf(OperatorAnswer.OfMember.class);
    }

    @Test
    void aLateAcceptanceGivesUpNoDiskThatWasLostSince() {
        Sent abandoned = send(new AcceptLoss(1, "ada"));
        stage.diskObjections.put(1, "must wait");
        stage.nodes.set(1, new Actor(1, 7));
        stage.run(5000);

        assertRefused(deliver(abandoned), Reason.OVERTAKEN);
        assertThat(stage.member(1).lossAcceptedAt()).isZero();
        give(new AcceptLoss(1, "ada"));
        assertThat(stage.member(1).info().disk()).isEqualTo(7);
    }

    @Test
    void overlappingChangesOfAScopeAndAQuotaBothHold() {
        Token client = token("team", Right.CLIENT, 1);
        give(new AddToken(client, "ada"));
        Sent scope = send(new LimitToken(client, Scope.under("team."), null, null, null, IdentityEdit.NONE, "ada"));
        Sent quota = send(topics(client, 50));
        deliver(scope);
        deliver(quota);

        assertThat(stage.table.tokens()).containsExactly(client.limitedTo(Scope.under("team."), new Quota(0, 0, 50)));
    }

    @Test
    void aLateOrderLeavesANewTokenOfTheSameNameAlone() {
        Token old = token("team", Right.CLIENT, 1);
        Token renewed = token("team", Right.CLIENT, 2);
        give(new AddToken(old, "ada"));
        Basis before = give(topics(old, 1)).basis();
        give(new RevokeToken(old, List.of(), "ada"));
        give(new AddToken(renewed, "ada"));

        assertRefused(stage.ask(new RevokeToken(renewed, List.of(), "ada"), before), Reason.OVERTAKEN);
        assertRefused(
                stage.ask(new LimitToken(renewed, Scope.NOTHING, null, null, null, IdentityEdit.NONE, "ada"), before),
                Reason.OVERTAKEN);
    }

    @Test
    void theNameOfALimitedTokenThatHasLeftTheFileIsFree() {
        give(topics(Token.fromFile("team", Right.CLIENT, "%064x".formatted(1)), 5));
        Token renewed = token("team", Right.CLIENT, 2);

        give(new AddToken(renewed, "ada"));

        assertThat(stage.table.tokens()).endsWith(renewed);
        assertRefused(deliver(send(new AddToken(token("team", Right.CLIENT, 3), "ada"))), Reason.CONFLICT);
    }

    @Test
    void aRevocationThatAProcessRemembersIsMadeAgainOnce() {
        Token leaked = token("leaked", Right.OPERATOR, 1);
        Token filed = Token.fromFile("filed", Right.CLIENT, "%064x".formatted(2));
        give(new AddToken(leaked, "ada"));
        Control.Revoked remembered = new Control.Revoked(List.of(leaked.asRevoked(), filed.asRevoked()));
        Address node = stage.member(1).info().peer();

        for (int copy = 0; copy < 2; copy++) {
            stage.coordinator.receive(node, remembered);
            stage.coordinator.receive(node, remembered);
            give(new AddToken(token("other" + copy, Right.CLIENT, 3 + copy), "ada"));
        }

        assertThat(stage.table.tokens()).filteredOn(Token::revoked).containsExactlyElementsOf(remembered.tokens());
    }

    @Test
    void overlappingRevocationsLeaveOneOperator() {
        Token filed = Token.fromFile("operator", Right.OPERATOR, "%064x".formatted(1));
        Token alice = token("alice", Right.OPERATOR, 2);
        give(new AddToken(alice, "ada"));
        Sent first = send(new RevokeToken(filed, List.of(filed), "ada"));
        Sent second = send(new RevokeToken(alice, List.of(filed), "ada"));

        assertThat(deliver(first)).isInstanceOf(OperatorAnswer.OfToken.class);
        assertRefused(deliver(second), Reason.CONFLICT);
    }

    @Test
    void aKeyOutlivesItsSplit() {
        Divide keyed = startAndAbort("change-42");
        IntStream.range(0, 70).forEach(other -> startAndAbort("other-" + other));
        assertThat(stage.table.splits()).noneMatch(split -> split.terms().key().equals("change-42"));

        assertThat(stage.refused(keyed, Reason.CONFLICT)).contains("an earlier request with this key", "aborted");
    }

    private Divide startAndAbort(String key) {
        Divide keyed = ScriptedCluster.divide(0, 2, new Split.Terms(0, true, -1, "ada", key));
        stage.granted(new Abort(stage.granted(keyed).id(), "ada"));
        return keyed;
    }

    /** Draining it doesn't disturb the split. */
    private int idleNode() {
        if (stage.table.member(9) == null) {
            stage.nodes.addAll(IntStream.rangeClosed(6, 9).mapToObj(Actor::new).toList());
            stage.runUntil(() -> stage.table.member(9) != null);
        }
        return 9;
    }

    private List<Split> operatorsSplits() {
        return stage.table.splits().stream()
                .filter(split -> split.kind() != Split.Kind.REBALANCE)
                .toList();
    }

    private List<Object> whatOperatorsDecide() {
        return List.of(
                stage.table.retention(),
                stage.table.policy(),
                stage.table.tokens(),
                stage.table.members().stream().map(member -> member.draining()).toList(),
                operatorsSplits().stream()
                        .map(split -> List.of(split.id(), split.phase() == Phase.ABORTED, split.terms()))
                        .toList());
    }

    private Sent send(OperatorRequest request) {
        return new Sent(request, stage.basis(request));
    }

    private Sent withoutBasis(OperatorRequest request) {
        return new Sent(request, stage.basis(request).asAssumed());
    }

    private Sent give(OperatorRequest request) {
        Sent sent = send(request);
        assertThat(deliver(sent)).isNotInstanceOf(OperatorAnswer.Refused.class);
        return sent;
    }

    private OperatorAnswer deliver(Sent sent) {
        return stage.ask(sent.request(), sent.basis());
    }

    private static void assertRefused(OperatorAnswer answer, Reason reason) {
        assertThat(answer)
                .isInstanceOfSatisfying(
                        OperatorAnswer.Refused.class,
                        no -> assertThat(no.reason()).isEqualTo(reason));
    }

    private static Stream<Class<?>> kinds(Class<?> type) {
        return type.isSealed()
                ? Arrays.stream(type.getPermittedSubclasses()).flatMap(LateOrdersTest::kinds)
                : Stream.of(type);
    }

    private static SetRetention retention(long ageMs) {
        return new SetRetention(ageMs, null, true, "ada");
    }

    private static LimitToken topics(Token token, long most) {
        return new LimitToken(token, null, null, null, most, IdentityEdit.NONE, "ada");
    }

    private static Token token(String name, Right right, int secret) {
        Scope scope = right == Right.CLIENT ? Scope.EVERYTHING : Scope.NOTHING;
        return new Token(name, right, "%064x".formatted(secret), scope, Quota.NONE, false, false);
    }
}
