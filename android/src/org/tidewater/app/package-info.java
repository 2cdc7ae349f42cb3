/** All that calls Android. No test runs it, so it decides as little as it can. */
package org.tidewater.app;
