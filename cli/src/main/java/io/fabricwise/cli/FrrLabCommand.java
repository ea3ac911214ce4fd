package io.fabricwise.cli;

import io.fabricwise.adapters.frr.lab.FrrLab;
import io.fabricwise.adapters.lab.Lab;
import picocli.CommandLine.Command;

@Command(
    name = "frr",
    description = "Breaks a leaf-spine of FRR routers that speak BGP, and asks why.")
final class FrrLabCommand extends LabCommand.Run {
  @Override
  Lab lab() {
    return new FrrLab();
  }
}
