/**
 * The tables of a report that say where the time went. {@code TimeTables} lists them. {@code Appends} holds the sample that
 * {@code StageTable} and {@code CulpritTables} are made from, {@code PhaseTables} follows the routing table's history, and
 * {@code HostTables} sums up what the kernels counted.
 */
package io.cleave.lab.report.time;
