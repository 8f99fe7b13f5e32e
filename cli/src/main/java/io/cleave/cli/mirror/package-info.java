/** The commands for a cluster into which MirrorMaker copies another. */
package io.cleave.cli.mirror;
