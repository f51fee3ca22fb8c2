package io.phasegate.simulator.cluster;

import io.phasegate.client.Phasegate;
import io.phasegate.simulator.SimulatedProcess;

/** An application process with its admitted session. */
public record SimulatedApplication(SimulatedProcess process, Phasegate client) {}
