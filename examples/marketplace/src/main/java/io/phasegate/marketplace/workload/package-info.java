/** What the test harness needs in addition to the programs: datasets and value generators. */
@NullMarked
package io.phasegate.marketplace.workload;

import org.jspecify.annotations.NullMarked;
