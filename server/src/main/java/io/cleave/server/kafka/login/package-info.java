/** The listening socket, and what a client must pass before its requests are served: the limit on connections, TLS and its token. */
package io.cleave.server.kafka.login;
