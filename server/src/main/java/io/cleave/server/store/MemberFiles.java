package io.cleave.server.store;

import java.io.File;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;

/**
 * ZooKeeper finds its last logged transaction by reading its whole newest log, which can take longer than a roll call
 * waits. Members that had all restarted would then never hear each other, so the answer is kept until the log changes.
 */
class MemberFiles extends FileTxnSnapLog {
    private final AtomicLong changes = new AtomicLong();
    private final Object reading = new Object();
    private long changesWhenRead = -1;
    private long lastLogged;

    MemberFiles(File folder) throws IOException {
        super(folder, folder);
    }

    @Override
    public long getLastLoggedZxid() {
        synchronized (reading) {
            long now = changes.get();
            if (now != changesWhenRead) {
                lastLogged = super.getLastLoggedZxid();
                changesWhenRead = now;
            }
            return lastLogged;
        }
    }

    @Override
    public boolean append(Request transaction) throws IOException {
        try {
            return super.append(transaction);
        } finally {
            changes.incrementAndGet();
        }
    }

    /** Nothing is acknowledged before this returns, so no answer leaves out what was. */
    @Override
    public void commit() throws IOException {
        try {
            super.commit();
        } finally {
            changes.incrementAndGet();
        }
    }

    @Override
    public boolean truncateLog(long zxid) {
        try {
            return super.truncateLog(zxid);
        } finally {
            changes.incrementAndGet();
        }
    }
}
