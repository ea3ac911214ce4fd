package io.fabricwise.cli.rehearse;

import io.fabricwise.adapters.lab.Lab;
import io.fabricwise.adapters.lab.frr.FrrLab;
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
