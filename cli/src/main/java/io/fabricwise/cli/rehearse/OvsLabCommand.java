package io.fabricwise.cli.rehearse;

import io.fabricwise.adapters.lab.Lab;
import io.fabricwise.adapters.lab.ovs.OvsLab;
import picocli.CommandLine.Command;

@Command(
    name = "ovs",
    description = "Breaks a leaf-spine of Open vSwitch bridges, sees pings fail, and asks why.")
final class OvsLabCommand extends LabCommand.Run {
  @Override
  Lab lab() {
    return new OvsLab();
  }
}
