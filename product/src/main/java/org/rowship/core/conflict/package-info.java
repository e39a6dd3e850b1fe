/** The rules that decide a row's winner and what happens to its losers. */
package org.rowship.core.conflict;
