/** All that decides anything. It uses nothing of Android's, so the tests run it on a plain JVM, with real nodes. */
package org.tidewater.node;
