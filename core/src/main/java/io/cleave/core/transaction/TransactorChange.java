package io.cleave.core.transaction;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.bytes.MalformedException;
import io.cleave.core.ordering.ClientConnection;
import io.cleave.core.ring.Participant;

/** One step in a {@link Transactor}'s history. Its owner and a replay both apply these, so the two can't differ. */
public sealed interface TransactorChange {
    void applyTo(Transactor transactor);

    void writeTo(ByteWriter out);

    static TransactorChange read(ByteReader in) {
        int code = in.int8();
        return switch (code) {
            case Session.CODE -> new Session((int) in.varint(), in.varint(), connectionFrom(in));
            case Epoch.CODE -> new Epoch(ProducerEpoch.read(in), ProducerEpoch.read(in), in.varint());
            case LastEnd.CODE -> new LastEnd(ProducerEpoch.read(in), Ending.withOrdinal(in.int8()));
            case Begin.CODE -> new Begin(in.int64(), in.varint(), in.signedVarint());
            case Add.CODE -> new Add(new Participant(in.string(), (int) in.signedVarint(), in.int64()));
            case Decide.CODE -> new Decide(in.int8() != 0);
            case Finish.CODE -> new Finish();
            case Forget.CODE -> new Forget();
            case Age.CODE -> new Age(in.varint());
            case Reconnect.CODE -> new Reconnect(connectionFrom(in));
            default -> throw new MalformedException("a change to a transactional id of unknown kind " + code);
        };
    }

    private static ClientConnection connectionFrom(ByteReader in) {
        return new ClientConnection(0, in.int64(), in.int64(), ClientConnection.Route.DIRECT);
    }

    /** Only what tells it from other connections. */
    private static void write(ClientConnection connection, ByteWriter out) {
        out.int64(connection.server()).int64(connection.beganAt());
    }

    /** The ordinals are stored. */
    enum Ending {
        COMMITTED,
        ABORTED,
        TIMED_OUT;

        static Ending withOrdinal(int ordinal) {
            if (ordinal >= values().length) {
                throw new MalformedException("a transaction has the unknown ending " + ordinal);
            }
            return values()[ordinal];
        }
    }

    /**
     * A producer has taken the id.
     *
     * @param lossVersion tells which of the cluster's restores and accepted losses lie before this
     */
    record Session(int timeoutMs, long lossVersion, ClientConnection connection) implements TransactorChange {
        static final int CODE = 1;

        @Override
        public void applyTo(Transactor transactor) {
            transactor.session = this;
            transactor.connection = connection;
        }

        @Override
        public void writeTo(ByteWriter out) {
            write(connection, out.int8(CODE).varint(timeoutMs).varint(lossVersion));
        }
    }

    /** @param previous what the same producer had before, and may still name if it has missed the answer, or none */
    record Epoch(ProducerEpoch present, ProducerEpoch previous, long lastSerial) implements TransactorChange {
        static final int CODE = 2;

        @Override
        public void applyTo(Transactor transactor) {
            transactor.producer = present;
            transactor.previous = previous;
            transactor.lastSerial = lastSerial;
            transactor.ageMs = 0;
        }

        @Override
        public void writeTo(ByteWriter out) {
            previous.writeTo(present.writeTo(out.int8(CODE))).varint(lastSerial);
        }
    }

    /** How the last transaction ended, and who may ask for that again. */
    record LastEnd(ProducerEpoch asker, Ending ending) implements TransactorChange {
        static final int CODE = 3;
        static final LastEnd NONE = new LastEnd(ProducerEpoch.NONE, Ending.ABORTED);

        @Override
        public void applyTo(Transactor transactor) {
            transactor.lastEnd = this;
        }

        @Override
        public void writeTo(ByteWriter out) {
            asker.writeTo(out.int8(CODE)).int8(ending.ordinal());
        }
    }

    record Begin(long producer, long serial, long wallMillis) implements TransactorChange {
        static final int CODE = 4;

        @Override
        public void applyTo(Transactor transactor) {
            transactor.open = new Transaction(this);
            transactor.lastSerial = Math.max(transactor.lastSerial, serial);
            transactor.ageMs = 0;
        }

        @Override
        public void writeTo(ByteWriter out) {
            out.int8(CODE).int64(producer).varint(serial).signedVarint(wallMillis);
        }
    }

    /** To the open transaction. */
    record Add(Participant participant) implements TransactorChange {
        static final int CODE = 5;

        @Override
        public void applyTo(Transactor transactor) {
            transactor.requireOpen().add(participant);
        }

        @Override
        public void writeTo(ByteWriter out) {
            out.int8(CODE)
                    .string(participant.name())
                    .signedVarint(participant.partition())
                    .int64(participant.hash());
        }
    }

    /** The open transaction becomes the unfinished one. */
    record Decide(boolean commits) implements TransactorChange {
        static final int CODE = 6;

        @Override
        public void applyTo(Transactor transactor) {
            transactor.unfinished = new Transactor.Decision(transactor.requireOpen(), commits);
            transactor.open = null;
            transactor.ageMs = 0;
        }

        @Override
        public void writeTo(ByteWriter out) {
            out.int8(CODE).int8(commits ? 1 : 0);
        }
    }

    /** Every participant has stored the decision. */
    record Finish() implements TransactorChange {
        static final int CODE = 7;

        @Override
        public void applyTo(Transactor transactor) {
            transactor.unfinished = null;
        }

        @Override
        public void writeTo(ByteWriter out) {
            out.int8(CODE);
        }
    }

    /** The open transaction is no longer listed, so each participant aborts it when it next asks. */
    record Forget() implements TransactorChange {
        static final int CODE = 8;

        @Override
        public void applyTo(Transactor transactor) {
            transactor.open = null;
        }

        @Override
        public void writeTo(ByteWriter out) {
            out.int8(CODE);
        }
    }

    /** A producer of the old protocol has gone on to another connection. */
    record Reconnect(ClientConnection connection) implements TransactorChange {
        static final int CODE = 10;

        @Override
        public void applyTo(Transactor transactor) {
            transactor.connection = connection;
        }

        @Override
        public void writeTo(ByteWriter out) {
            write(connection, out.int8(CODE));
        }
    }

    /** The counted age of the open transaction, or for how long there has been none. */
    record Age(long millis) implements TransactorChange {
        static final int CODE = 9;

        @Override
        public void applyTo(Transactor transactor) {
            transactor.ageMs = millis;
        }

        @Override
        public void writeTo(ByteWriter out) {
            out.int8(CODE).varint(millis);
        }
    }
}
