/** How much a reader of either engine may have on order, by what has lately arrived. */
package io.cleave.server.log.window;
