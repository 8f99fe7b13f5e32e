package io.cleave.core.coordinator;

/** Thrown while a request is being weighed, to give the operator this answer. */
final class Refusal extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final Answer.Reason reason;

    private Refusal(Answer.Reason reason, String message) {
        super(message, null, false, false);
        this.reason = reason;
    }

    static Refusal unknown(String message) {
        return new Refusal(Answer.Reason.UNKNOWN, message);
    }

    static Refusal invalid(String message) {
        return new Refusal(Answer.Reason.INVALID, message);
    }

    static Refusal conflict(String message) {
        return new Refusal(Answer.Reason.CONFLICT, message);
    }

    /** The request is weighed again, and is refused only if this lasts. */
    static Refusal notYet(String message) {
        return new Refusal(Answer.Reason.UNAVAILABLE, message);
    }

    boolean mayPass() {
        return reason == Answer.Reason.UNAVAILABLE;
    }

    Answer answer() {
        return new Answer.Refused(reason, String.valueOf(getMessage()));
    }
}
