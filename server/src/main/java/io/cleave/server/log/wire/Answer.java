package io.cleave.server.log.wire;

/** What one bookie said when it was asked for an entry. */
public record Answer(Kind kind, byte[] payload, Envelope.Stamp stamp) {
    public enum Kind {
        /** Here it is, and its checksum is right. */
        HAS,
        /** It has run since before the ledger began, and never stored the entry. */
        NEVER_HAD,
        /** It hasn't got a good copy, but may have had one: it has restarted, or its copy is damaged. */
        MAY_HAVE_LOST,
        /** No answer, or an error. */
        SILENT
    }

    static Answer without(Kind kind) {
        return new Answer(kind, new byte[0], Envelope.Stamp.NONE);
    }

    public boolean has() {
        return kind == Kind.HAS;
    }
}
