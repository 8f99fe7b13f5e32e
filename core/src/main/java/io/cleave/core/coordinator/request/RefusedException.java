package io.cleave.core.coordinator.request;

/** Thrown while a request is being weighed, to give the operator this answer. */
public final class RefusedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final OperatorAnswer.Reason reason;

    private RefusedException(OperatorAnswer.Reason reason, String message) {
        super(message, null, false, false);
        this.reason = reason;
    }

    public static RefusedException unknown(String message) {
        return new RefusedException(OperatorAnswer.Reason.UNKNOWN, message);
    }

    public static RefusedException invalid(String message) {
        return new RefusedException(OperatorAnswer.Reason.INVALID, message);
    }

    public static RefusedException conflict(String message) {
        return new RefusedException(OperatorAnswer.Reason.CONFLICT, message);
    }

    public static RefusedException overtaken() {
        return new RefusedException(
                OperatorAnswer.Reason.OVERTAKEN,
                "what this request would change has changed since it was made, and the newer state stands; look again, and make the request anew if it is still wanted");
    }

    /** For a repeat, when what has changed since its basis may be its own earlier copy's doing. */
    public RefusedException asOvertaken() {
        return new RefusedException(OperatorAnswer.Reason.OVERTAKEN, String.valueOf(getMessage()));
    }

    public static RefusedException needsBasis() {
        return new RefusedException(
                OperatorAnswer.Reason.NEEDS_BASIS, "nothing shows that this request isn't an old one");
    }

    /** The request is weighed again, and is refused only if this lasts. */
    public static RefusedException notYet(String message) {
        return new RefusedException(OperatorAnswer.Reason.UNAVAILABLE, message);
    }

    public boolean mayPass() {
        return reason == OperatorAnswer.Reason.UNAVAILABLE;
    }

    /** Whether a later table could grant what this one refuses for good. */
    public boolean dependsOnTheTable() {
        return reason == OperatorAnswer.Reason.UNKNOWN || reason == OperatorAnswer.Reason.CONFLICT;
    }

    public OperatorAnswer answer() {
        return new OperatorAnswer.Refused(reason, String.valueOf(getMessage()));
    }
}
