package io.cleave.server.admin.api;

/** A request to the admin API that was refused, or that reached no lease holder. */
public final class AdminException extends RuntimeException {
    public static final int UNAUTHENTICATED = 401;
    public static final int FORBIDDEN = 403;
    public static final int NEEDS_BASIS = 428;
    public static final int UNAVAILABLE = 503;

    private static final long serialVersionUID = 1;

    private final int status;
    private final String code;
    private final boolean followsLostAnswer;

    public AdminException(int status, String code, String message) {
        this(status, code, message, false);
    }

    private AdminException(int status, String code, String message, boolean followsLostAnswer) {
        super(message);
        this.followsLostAnswer = followsLostAnswer;
        this.status = status;
        this.code = code;
    }

    public static AdminException invalid(String message) {
        return new AdminException(400, "invalid", message);
    }

    public static AdminException unknown(String message) {
        return new AdminException(404, "unknown", message);
    }

    public static AdminException unavailable(String message) {
        return new AdminException(UNAVAILABLE, "unavailable", message);
    }

    /** The HTTP status. */
    public int status() {
        return status;
    }

    /** Whether asking again is of no use. */
    public boolean isFinal() {
        return status < 500;
    }

    /** Whether the lease holder said no, as opposed to there being no answer yet, or none to an earlier attempt. */
    public boolean isRefusal() {
        return isFinal() && !followsLostAnswer;
    }

    /** What it comes to when an earlier attempt at the same change went unanswered. Some refusals hold for that one too. */
    AdminException afterLostAnswer() {
        boolean speaksOnlyForItself = status == UNAUTHENTICATED
                || status == FORBIDDEN
                || code.equals("overtaken")
                || code.equals("unconfirmed");
        return speaksOnlyForItself
                ? new AdminException(
                        status,
                        code,
                        "an earlier attempt got no answer and may have been carried out, so look before you go on. Its repeat was refused: "
                                + getMessage(),
                        true)
                : this;
    }

    /** A call's last attempt may have been cut short by its deadline, and then the one before says more. */
    AdminException after(AdminException earlier) {
        return isFinal() || view().equals(earlier.view())
                ? this
                : new AdminException(
                        status, code, getMessage() + " (the attempt before: " + earlier.getMessage() + ")");
    }

    public ErrorView view() {
        return new ErrorView(code, String.valueOf(getMessage()));
    }
}
