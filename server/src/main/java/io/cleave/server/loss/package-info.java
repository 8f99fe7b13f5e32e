/**
 * Reports of acknowledged records that are gone, which takes more faults than Cleave tolerates. A {@link Losses} is what a
 * witness tells, and a {@link LossFolder} keeps that for the operator. The witnesses are a log's writer and the disks, and
 * they only report: nothing is decided by them.
 */
package io.cleave.server.loss;
