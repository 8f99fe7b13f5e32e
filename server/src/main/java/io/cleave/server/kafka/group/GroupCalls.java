package io.cleave.server.kafka.group;

import io.cleave.core.access.Permission;
import io.cleave.core.group.ClientsChange;
import io.cleave.core.group.GroupBroker;
import io.cleave.core.group.GroupError;
import io.cleave.core.group.GroupRequest;
import io.cleave.core.node.state.Broker;
import io.cleave.server.kafka.wire.Api;
import io.cleave.server.kafka.wire.KafkaRequest;
import io.cleave.server.security.Principal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Puts one connection's requests to the node, and builds the responses on the connection's query thread. */
record GroupCalls(GroupBroker broker, GroupRelay relay, GroupRelay.Line line, Executor thread) {
    /** Each answer waits for a write to the log, and these share one. */
    private static final int DESCRIPTIONS_AT_ONCE = 64;

    <R> void ask(KafkaRequest request, GroupRequest<R> question, Function<R, ApiMessage> response) {
        coordinate(request, question, answer -> request.on(thread, () -> request.answer(response.apply(answer))));
    }

    /** The same, but if this node doesn't serve the group, it asks the owner. */
    <R> void askAnywhere(KafkaRequest request, GroupRequest<R> question, Function<R, ApiMessage> response) {
        coordinate(request, question, own -> {
            var unused = orFromOwner(request, question, own)
                    .thenAccept(answer -> request.on(thread, () -> request.answer(response.apply(answer))))
                    .exceptionally(request::fail);
        });
    }

    /** @param own this node's answer */
    <R> CompletableFuture<R> orFromOwner(KafkaRequest request, GroupRequest<R> question, R own) {
        if (!own.equals(question.failure(GroupError.NOT_COORDINATOR))) {
            return CompletableFuture.completedFuture(own);
        }
        IntConsumer keep = bytes -> request.on(thread, () -> request.memory().keepPartOfResponse(bytes));
        return CompletableFuture.completedFuture(question)
                .thenComposeAsync(asked -> relay.pass(asked, keep), task -> request.on(thread, task));
    }

    void commit(KafkaRequest request, ClientsChange<GroupError> commit, Function<GroupError, ApiMessage> response) {
        coordinate(
                request,
                commit.request(),
                () -> commit,
                error -> request.on(thread, () -> request.answer(response.apply(error))));
    }

    /**
     * For a request that may wait for minutes, and mustn't keep appends out of the node's memory meanwhile. Its bytes are
     * released once the node has taken it, which the answer to a later request shows. What the node keeps, it counts itself.
     */
    <R> void askAndWait(KafkaRequest request, GroupRequest<R> question, Function<R, ApiMessage> response) {
        coordinate(
                request,
                question,
                request.memory()
                        .whileConnected(answer -> request.on(thread, () -> request.answer(response.apply(answer)))));
        broker.coordinate(
                new GroupRequest.FetchOffsets(question.groupId(), List.of()),
                taken -> request.on(thread, request.memory()::discardBody));
    }

    /**
     * A few at a time, so that a request about many groups takes little of the node's queue. It stops when its
     * client has gone, so {@code each} is told every group's id and answer as it comes. It returns the answer to use.
     */
    <R> void askEach(
            KafkaRequest request,
            List<? extends GroupRequest<R>> questions,
            BiFunction<String, R, CompletableFuture<R>> each,
            Function<List<R>, ApiMessage> response) {
        request.memory().holdEntries(questions.size());
        askNext(request, questions, new ArrayList<>(), each, response);
    }

    private <R> void askNext(
            KafkaRequest request,
            List<? extends GroupRequest<R>> questions,
            List<R> answers,
            BiFunction<String, R, CompletableFuture<R>> each,
            Function<List<R>, ApiMessage> response) {
        if (request.hasLostItsClient()) {
            request.answerNothing();
            return;
        }
        if (answers.size() == questions.size()) {
            request.answer(response.apply(answers));
            return;
        }
        int first = answers.size();
        int atOnce = isDescribe(questions.get(first)) ? DESCRIPTIONS_AT_ONCE : 1;
        List<CompletableFuture<R>> coming = new ArrayList<>();
        for (GroupRequest<R> question : questions.subList(first, Math.min(questions.size(), first + atOnce))) {
            CompletableFuture<R> answer = new CompletableFuture<>();
            coming.add(answer.thenComposeAsync(
                    own -> each.apply(question.groupId(), own), task -> request.on(thread, task)));
            coordinate(request, question, answer::complete);
        }
        var unused = CompletableFuture.allOf(coming.toArray(CompletableFuture[]::new))
                .thenRun(() -> request.on(thread, () -> {
                    coming.forEach(answer -> answers.add(answer.join()));
                    askNext(request, questions, answers, each, response);
                }))
                .exceptionally(request::fail);
    }

    <R> void coordinate(KafkaRequest request, GroupRequest<R> question, Consumer<R> answer) {
        coordinate(
                request,
                question,
                () -> new ClientsChange<>(question, request.lateness().attempt(), Map.of()),
                answer);
    }

    /** Every request about a group passes here, and one of a new kind needs the stronger permission. */
    private <R> void coordinate(
            KafkaRequest request, GroupRequest<R> question, Supplier<ClientsChange<R>> asChange, Consumer<R> answer) {
        boolean onlyLooks = isDescribe(question) || question instanceof GroupRequest.FetchOffsets;
        IntConsumer written = chargeFor(request);
        if (!request.access().may(onlyLooks ? Permission.DESCRIBE_GROUP : Permission.USE_GROUP, question.groupId())) {
            answer.accept(question.failure(GroupError.GROUP_AUTHORIZATION_FAILED));
        } else if (!request.api().ordering().takesClaim() || isOwnLeave(question)) {
            broker.coordinate(0, question, written, answer);
        } else {
            ClientsChange<R> change =
                    asChange.get().knowingStandIns(request.client().mayKnowStandIns());
            Consumer<Optional<R>> unlessLate = unlessLate(request, question, answer);
            if (request.lateness().actUnlessLate(() -> change(request, change, written, unlessLate)) != null) {
                unlessLate.accept(Optional.empty());
            }
        }
    }

    /** The result may be kept for minutes, so it refers neither to the question nor to a closed connection. */
    private static <R> Consumer<Optional<R>> unlessLate(
            KafkaRequest request, GroupRequest<R> question, Consumer<R> answer) {
        // Every client retries this. NOT_COORDINATOR would make a gateway do so, without asking its own client.
        R refusal = question.failure(GroupError.COORDINATOR_NOT_AVAILABLE);
        Runnable close = request.lateness().closerAfterAnswer();
        return result -> {
            if (result.isEmpty()) {
                close.run();
            }
            answer.accept(result.orElse(refusal));
        };
    }

    /**
     * A node that is deposed with a change in its log says NOT_COORDINATOR, as Kafka does. A gateway or Cleave's client would
     * take that for a refusal, and pass the heir's on as the whole truth. So they get no answer.
     */
    private <R> void change(
            KafkaRequest request, ClientsChange<R> change, IntConsumer written, Consumer<Optional<R>> answer) {
        GroupRequest<R> question = change.request();
        boolean concernsOffsets = question instanceof GroupRequest.CommitOffsets
                || question instanceof GroupRequest.DeleteOffsets
                || question instanceof GroupRequest.Delete;
        long ring = request.lateness().senderRing();
        boolean isLeave = PassedRequests.isConsumersLeave(question);
        boolean mayBeRelayed = ring == Broker.NO_RING
                && (isLeave
                        || (request.client().keepsItsFirstCoordinator() && PassedRequests.isAdminsChange(question)));
        if (!mayBeRelayed && (!concernsOffsets || ring == Broker.NO_RING)) {
            broker.change(ring, change, (bytes, changesGroup) -> written.accept(bytes), answer);
            return;
        }
        AtomicBoolean isInLog = new AtomicBoolean();
        GroupBroker.Written watched = (bytes, changesGroup) -> {
            written.accept(bytes);
            isInLog.set(changesGroup);
        };
        broker.change(ring, change, watched, result -> {
            boolean isElsewhere = result.equals(Optional.of(question.failure(GroupError.NOT_COORDINATOR)));
            if (isElsewhere && mayBeRelayed && !isInLog.get()) {
                request.on(thread, () -> {
                    var unused = (isLeave
                                    ? relay.passLeave(request, change, line)
                                    : relay.passChange(request, change, line))
                            .thenAccept(answer)
                            .exceptionally(request::fail);
                });
            } else if (isElsewhere && !mayBeRelayed && isInLog.get()) {
                request.hangUp("this node was deposed before it knew whether the change was stored");
            } else {
                answer.accept(result);
            }
        });
    }

    private static boolean isDescribe(GroupRequest<?> question) {
        return question instanceof GroupRequest.Describe || question instanceof GroupRequest.DescribeConsumers;
    }

    /** A consumer that is closing may not wait for the answer. Its id is never used again, so a late leave does no harm. */
    private static boolean isOwnLeave(GroupRequest<?> question) {
        return question instanceof GroupRequest.Leave leave
                && leave.members().stream()
                        .noneMatch(member -> member.memberId().isEmpty());
    }

    static IntConsumer chargeFor(KafkaRequest request) {
        Principal token = request.access().principal();
        return request.api() == Api.OFFSET_COMMIT ? token::chargeCommitWrite : token::chargeGroupWrite;
    }

    static short codeOf(GroupError error) {
        return Errors.valueOf(error.name()).code();
    }

    static GroupRequest.Sender sender(String memberId, @Nullable String instanceId, int generation) {
        return new GroupRequest.Sender(memberId, orEmpty(instanceId), generation);
    }

    static String orEmpty(@Nullable String text) {
        return text == null ? "" : text;
    }

    static @Nullable String orNull(String text) {
        return text.isEmpty() ? null : text;
    }
}
