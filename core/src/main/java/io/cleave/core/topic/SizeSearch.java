package io.cleave.core.topic;

import io.cleave.core.archive.Archive;
import io.cleave.core.log.LogReader;
import io.cleave.core.topic.settings.RecordSizes;
import io.cleave.core.topic.settings.TopicSettings;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Finds the start that {@code retention.bytes} asks for where a topic's marks don't: after the limit was lowered, or a pass. */
public final class SizeSearch {
    private final Topic topic;
    private final TopicView view;
    private final @Nullable Archive archive;
    private final long limit;
    private final RecordSizes.Mark origin;

    public SizeSearch(Topic topic) {
        this.topic = topic;
        view = topic.view();
        archive = topic.archive;
        limit = topic.settings.retentionBytes();
        long tailStart = archive == null
                ? 0
                : Math.max(archive.archivedTo(), archive.cleaned().thinnedTo());
        origin = topic.counters()
                .sizes
                .firstFrom(Math.max(topic.deletedBefore + 1, tailStart))
                .orElse(new RecordSizes.Mark(topic.end, topic.bytesAppended));
    }

    public static boolean isDue(Topic topic) {
        long limit = topic.settings.retentionBytes();
        return limit != TopicSettings.UNLIMITED
                && topic.mayHaveRecords()
                && topic.counters().sizes.needsMeasuring(topic.deletedBefore, topic.bytesAppended, limit);
    }

    /** As {@link BackwardMeasure#run}. */
    public CompletableFuture<BackwardMeasure.Result> run(LogReader logs, Executor worker) {
        return new BackwardMeasure(view, origin.offset(), lackingBytes(), logs, worker).run();
    }

    /** Says whether the result still holds. The topic must then be written whole. */
    public boolean apply(BackwardMeasure.Result found) {
        if (!Objects.equals(topic.archive, archive) || topic.settings.retentionBytes() != limit) {
            return false;
        }
        if (found.bytes() >= lackingBytes()) {
            topic.deleteBefore(found.offset());
        }
        topic.counters()
                .sizes
                .measured(
                        new RecordSizes.Mark(
                                Math.min(found.offset(), topic.deletedBefore),
                                Math.max(0, origin.bytesBefore() - found.bytes())),
                        origin,
                        view.bytesAppended());
        return true;
    }

    private long lackingBytes() {
        return limit - (view.bytesAppended() - origin.bytesBefore());
    }
}
