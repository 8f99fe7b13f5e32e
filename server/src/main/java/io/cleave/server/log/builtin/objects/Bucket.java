package io.cleave.server.log.builtin.objects;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** An object store's bucket. A call that fails may still take effect, at any later time. No call blocks. */
public interface Bucket {
    /** For a process that has been given none. */
    Bucket NONE = new Bucket() {
        @Override
        public CompletableFuture<Void> put(String key, byte[] bytes) {
            return refusal();
        }

        @Override
        public CompletableFuture<Optional<byte[]>> get(String key, long offset, int length) {
            return refusal();
        }

        @Override
        public CompletableFuture<List<String>> list(String folder) {
            return refusal();
        }

        @Override
        public CompletableFuture<Void> delete(String key) {
            return refusal();
        }

        private <T> CompletableFuture<T> refusal() {
            return CompletableFuture.failedFuture(new IOException("this server has been given no object store"));
        }
    };

    CompletableFuture<Void> put(String key, byte[] bytes);

    /** Nothing if there is no such object, and fewer bytes if it ends sooner. */
    CompletableFuture<Optional<byte[]>> get(String key, long offset, int length);

    /** The names in a folder whose own ends in a slash. Those of further folders end in one too. */
    CompletableFuture<List<String>> list(String folder);

    /** It succeeds also if there is no such object. */
    CompletableFuture<Void> delete(String key);

    default void close() {}
}
