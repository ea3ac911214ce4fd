package io.fabricwise.adapters.openflow;

/**
 * A switch's port.
 *
 * @param sends whether what is output to it goes onto a working link
 * @param live whether groups that watch it use it
 * @param deaf whether it is set to drop what it receives
 */
record Port(String number, String name, boolean sends, boolean live, boolean deaf) {
  Port deleted() {
    return new Port(number, name, false, false, false);
  }
}
