package io.cleave.server.kafka.wire;

/** Whether a client opened with ApiVersions, and waited for the answer before it sent anything more. For the I/O thread. */
final class Greeting {
    private enum State {
        NOT_YET,
        UNANSWERED,
        AWAITED,
        NOT_AWAITED
    }

    private State state = State.NOT_YET;

    boolean wasAwaited() {
        return state == State.AWAITED;
    }

    /** The client has had an answer already, from the authenticator. */
    void loggedIn() {
        state = State.AWAITED;
    }

    void requested(Api api) {
        if (state != State.AWAITED) {
            state = state == State.NOT_YET && api == Api.API_VERSIONS ? State.UNANSWERED : State.NOT_AWAITED;
        }
    }

    void answering(boolean nothingMoreHasCome) {
        if (state == State.UNANSWERED && nothingMoreHasCome) {
            state = State.AWAITED;
        }
    }
}
